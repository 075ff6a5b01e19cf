"""Trees, schedules, and which sums to gather.

install                 makes the plan, once, in four steps:
    trees/              who sends to whom
    timing, schedule    when, and on which frequency
    sums/               what each branch gathers
    witnesses           who overhears a relay that its grandparent cannot
plan                    the result: each tree's `shape` and `layout`, each node's part
                        (`seating`), and its bytes (`codec`)
steering                what is changed by radio afterwards
energy, spending        what a round costs one sensor, and a whole tree
forecast/               what to expect of a plan, and of one more query
"""
