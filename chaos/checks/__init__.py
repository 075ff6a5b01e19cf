"""A check for each promise. Each takes the evidence, and yields a sentence for each violation."""

from collections.abc import Callable, Iterator

from chaos.checks import answers, feed, queries, service, site
from chaos.checks.evidence import Evidence

Check = Callable[[Evidence], Iterator[str]]

SAFETY: list[Check] = [
    queries.acknowledged_queries_survive,
    queries.cancellations_stick,
    queries.one_key_makes_one_query,
    feed.answers_survive_unchanged,
    feed.revisions_count_up_by_one,
    feed.followers_miss_nothing,
    feed.latest_is_never_stale,
    feed.history_is_whole,
    answers.due_rounds_are_answered,
    answers.status_is_honest,
    answers.no_contributor_counts_twice,
    answers.bounds_hold,
    site.site_versions_survive,
    service.drills_go_as_documented,
    service.errors_are_as_documented,
    service.nothing_succeeds_without_a_quorum,
    service.the_cluster_heals,
]
"""These hold however slow the machine is."""

TIMELINESS: list[Check] = [
    service.service_resumes_in_time,
    service.answers_come_within_two_rounds,
    service.delayed_readings_are_not_lost,
    site.corrections_reach_the_past,
    answers.history_and_answers_agree,
]
