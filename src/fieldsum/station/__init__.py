"""The base.

core, salvage    its radio side
journal, kit     its disk
process          the two together, and the backhaul
"""
