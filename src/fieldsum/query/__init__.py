"""Queries and answers, and the language that they are asked in.

model                 a query and an answer, whose `contributors` are packed small
members               the sensors that a query is about
grammar, language     text to a tree, and that to queries, with `where`, `words` and `geojson`
render                a query written back as text
check                 whether a site can answer one at all
alerts                when an alert on a query fires, and when it clears
"""
