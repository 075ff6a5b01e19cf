"""Who sends to whom.

links        how good each link really is
territory    which base a sensor belongs to
terrain      all that is known of one base's sensors
routing      their tree, begun by `trunks` and levelled by `relief`
"""
