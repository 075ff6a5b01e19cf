"""One area's half of the engine.

rounds        when a round closes, and when it is revised
ledger        the deliveries, which `decoding` turns into equations
model         the field that `recovery` rebuilds from them, and the area's share of each answer
attendance    who was heard, and whether late sums are worth a revision
coverage      whether too few are being heard
symptoms      which branches are crowded, or follow a recipe that the engine has forgotten
"""
