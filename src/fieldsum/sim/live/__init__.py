"""The simulated field in a live system.

service        a field host's process
host           its patch, paced by the site's clock
post           its messages to neighbouring hosts
remote_base    its link to a base's process
demo           the demo's buttons
record         what `fieldsum record` writes
"""
