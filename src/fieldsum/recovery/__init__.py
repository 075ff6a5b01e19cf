"""Equations in, field and uncertainty out. Arrays only. See docs/why-the-bounds-hold.md.

equations, rows    one round's sums, as they come and as they are worked on
series             one channel of one area through time: the way in
tracking/          the filter that carries its belief from round to round, and what it fears
estimate           what is believed of one round: the way out
bounds/            from an estimate to a mean, a count or a quantile, with its bound
probes, blocks     where the sensors stand, and which of them are summed together
"""
