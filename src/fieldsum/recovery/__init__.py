"""From the readings that arrived to one record for every sensor. Arrays in, arrays out.

field          the records of one channel in one round
rebuilding     makes them from intervals, with the help of these three:
    prediction the unheard sensors' values, with errors calibrated by hiding heard ones
    probes     how often a probe jumps, or gives no reading
    silence    which of the unheard may be under water, and get the worst case

The equations are in docs/why-the-bounds-hold.md.
"""
