"""A Kalman filter over every sensor. `tracker` tells how a round goes, and names the rest."""
