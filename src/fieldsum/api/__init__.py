"""The HTTP API, its exports and the console. See docs/api.md.

server, connection, app     the process, one client's socket, and the routes put together
routes/                     a file for each group of paths
access, limits, problems    who may ask, how much, and how a refusal is worded
service                     all that a handler can reach, which includes:
    directory               the saved queries, in the form that `schemas` gives them
    feed                    the stream of answers, followed once for every client
alerting/                   judging alerts, and calling their webhooks
exports/                    answers as files
console/                    the browser's part, served by `pages` and drawn on `outlines`
"""
