"""From the records to answers. One evaluator serves every query, standing or asked once.

columns     snapshots as rows, in memory and in a Parquet file
selection   the evaluator: runs a plan over those rows
plain       puts many plain aggregates to it at once, and makes their answers
tables      makes a table's answer
judging     what both say of a bound, and why an answer is not as asked
agenda      which answers are owed or out of date, and whether a new one is a revision
"""
