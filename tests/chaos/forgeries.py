"""Ways to make an honest record break one promise, each with the check that it must trip."""

from dataclasses import replace

from chaos.checks import answers, feed, queries, service, site
from chaos.checks.evidence import Revision
from chaos.record import AUDITOR

FORGERIES = []
WIDEST = "moisture-all"


def trips(check):
    def register(forge):
        FORGERIES.append((check, forge))
        return forge

    return register


def listing(evidence):
    return evidence.replies("GET", "/v1/queries")[-1].reply["queries"]


def save(evidence):
    return evidence.replies("POST", "/v1/queries")[0]


def repeat_save(evidence, **reply):
    """Returns the forged repeat, to be altered further."""
    first = save(evidence)
    repeat = replace(first, status=200, reply=first.reply | {"created": False} | reply)
    evidence.record.exchanges.append(repeat)
    return repeat


def audited_events(evidence):
    return next(s.events for s in evidence.record.subscriptions if s.client == AUDITOR and s.events)


def followed_events(evidence):
    subscriptions = evidence.record.subscriptions
    return next(s.events for s in subscriptions if s.client != AUDITOR and len(s.events) > 2)


def last_latest(evidence):
    return [e for e in evidence.replies("GET", "/v1/answers/latest") if e.reply["answers"]][-1]


def an_answer(evidence):
    return next(a for r, a in evidence.published.items() if r.query == WIDEST and a["value"])


def with_contributors(evidence):
    return [answer for _, answer in evidence.sightings() if answer["contributor_ids"]]


def postpone_answers(evidence, by_s):
    """Those of the round after the first fault began."""
    late = evidence.timeline.round_at(evidence.record.faults[0].start_s) + 1
    evidence.record.exchanges = [e for e in evidence.record.exchanges if "answers" not in e.reply]
    for subscription in evidence.record.subscriptions:
        subscription.events = [
            (time_s + by_s * (answer["round"] == late), cursor, answer)
            for time_s, cursor, answer in subscription.events
        ]


@trips(queries.acknowledged_queries_survive)
def lose_a_query(evidence):
    listing(evidence).remove(evidence.queries[save(evidence).reply["name"]])


@trips(queries.acknowledged_queries_survive)
def change_a_query(evidence):
    listing(evidence)[0] = listing(evidence)[0] | {"max_error": 1234}


@trips(answers.history_and_answers_agree)
def leave_a_gap_in_the_history(evidence):
    evidence.replies("POST", "/v1/ask")[0].reply["answers"][0]["table"] = None


@trips(answers.history_and_answers_agree)
def never_revise_for_a_backlog(evidence):
    for revision, answer in evidence.published.items():
        answer["contributors"] -= revision.query == WIDEST


@trips(queries.cancellations_stick)
def revive_a_query(evidence):
    cancelled = evidence.replies("DELETE", "/v1/queries/.*")[0].reply
    listing(evidence).append(cancelled | {"active": True, "until_round": None})


@trips(queries.one_key_makes_one_query)
def give_a_repeat_another_query(evidence):
    repeat_save(evidence, queries=listing(evidence)[:1])


@trips(queries.one_key_makes_one_query)
def accept_a_used_key_for_another_question(evidence):
    repeat_save(evidence).body = {"sql": "SELECT AVG(level) FROM sensors"}


@trips(queries.one_key_makes_one_query)
def claim_to_create_twice(evidence):
    save(evidence).reply["created"] = True
    repeat_save(evidence, created=True)


@trips(queries.one_key_makes_one_query)
def save_twice_and_say_nothing(evidence):
    listing(evidence).append(listing(evidence)[-1] | {"name": "twin"})


@trips(feed.answers_survive_unchanged)
def lose_an_answer(evidence):
    del audited_events(evidence)[0]


@trips(feed.answers_survive_unchanged)
def change_an_answer(evidence):
    events = followed_events(evidence)
    time_s, cursor, answer = events[0]
    events[0] = time_s, cursor, answer | {"value": -1.0}


@trips(feed.revisions_count_up_by_one)
def skip_a_revision(evidence):
    an_answer(evidence)["revision"] += 1


@trips(feed.revisions_count_up_by_one)
def publish_twice(evidence):
    audited_events(evidence).append(audited_events(evidence)[0])


@trips(feed.followers_miss_nothing)
def drop_the_first_event_after_resuming(evidence):
    del followed_events(evidence)[0]


@trips(feed.followers_miss_nothing)
def repeat_an_event(evidence):
    followed_events(evidence).append(followed_events(evidence)[-1])


@trips(feed.followers_miss_nothing)
def send_a_poller_back_to_the_start(evidence):
    evidence.replies("GET", "/v1/changes")[-1].reply["cursor"] = "0"


@trips(feed.latest_is_never_stale)
def pass_off_an_old_reply_as_the_latest(evidence):
    latest = last_latest(evidence)
    cursor, first = next((c, a) for c, a in evidence.feed if a["query"] == WIDEST)
    latest.params, latest.reply = {"query": [WIDEST]}, {"cursor": cursor, "answers": [first]}


@trips(feed.history_is_whole)
def leave_a_round_out_of_history(evidence):
    del evidence.replies("GET", f"/v1/queries/{WIDEST}/answers")[-1].reply["answers"][0]


@trips(answers.due_rounds_are_answered)
def never_answer_a_round(evidence):
    events = audited_events(evidence)
    events[:] = [event for event in events if Revision.of(event[2]) != (WIDEST, 0, 1)]


@trips(answers.due_rounds_are_answered)
def answer_after_a_cancellation(evidence):
    evidence.queries[WIDEST]["until_round"] = 1


@trips(answers.status_is_honest)
def call_a_wide_bound_ok(evidence):
    an_answer(evidence).update(status="ok", region_bound=1000.0)


@trips(answers.status_is_honest)
def call_thin_coverage_ok(evidence):
    answer = an_answer(evidence)
    answer.update(status="ok", contributors=1, coverage=1 / answer["members"])


@trips(answers.status_is_honest)
def guess_in_a_refusal(evidence):
    an_answer(evidence).update(status="refused", reason="nothing was heard")


@trips(answers.no_contributor_counts_twice)
def count_a_sensor_twice(evidence):
    for answer in with_contributors(evidence):
        answer["contributor_ids"][-1] = answer["contributor_ids"][0]


@trips(answers.no_contributor_counts_twice)
def count_a_stranger(evidence):
    for answer in with_contributors(evidence):
        answer["contributor_ids"][-1] = 10**6


@trips(answers.bounds_hold)
def claim_no_error(evidence):
    for answer in with_contributors(evidence):
        if isinstance(answer["region_bound"], float):
            answer["region_bound"] = 0.0


@trips(service.errors_are_as_documented)
def deny_a_saved_query(evidence):
    exchange = evidence.replies("GET", "/v1/queries/[^/]+")[0]
    exchange.status, exchange.reply = 404, {"detail": "no such query"}


@trips(service.nothing_succeeds_without_a_quorum)
def give_the_latest_without_a_quorum(evidence):
    latest = last_latest(evidence)
    evidence.record.faults[0].no_quorum.append((latest.sent_s - 1, latest.ended_s + 1))


@trips(service.the_cluster_heals)
def leave_a_member_broken(evidence):
    evidence.record.faults[0].settled = False


@trips(service.service_resumes_in_time)
def stall_a_write(evidence):
    start_s = evidence.record.faults[0].start_s
    stalled = replace(save(evidence), client="patient", sent_s=start_s, ended_s=start_s + 1000)
    evidence.record.exchanges.append(stalled)


@trips(service.service_resumes_in_time)
def stall_the_answers(evidence):
    postpone_answers(evidence, by_s=1000)


@trips(service.answers_come_within_two_rounds)
def answer_late(evidence):
    postpone_answers(evidence, by_s=1000)


@trips(service.delayed_readings_are_not_lost)
def lose_the_readings_of_a_round(evidence):
    fault = evidence.record.faults[0]
    evidence.record.faults = [fault]
    evidence.timeline.journalled, struck = [(0, 0, [0, 0])], fault.rounds[0]
    for revision, answer in evidence.published.items():
        answer["contributors"] = 100 if revision.round < struck else 0


@trips(service.delayed_readings_are_not_lost)
def lose_a_few_readings_that_a_base_journalled(evidence):
    for answer in evidence.published.values():
        answer["contributors"] -= 5


@trips(queries.acknowledged_queries_survive)
def give_a_query_members_that_it_never_had(evidence):
    listing(evidence)[0] = listing(evidence)[0] | {"members": 10**6}


@trips(service.errors_are_as_documented)
def accept_a_revoked_token(evidence):
    last_latest(evidence).expects = (401,)


@trips(service.drills_go_as_documented)
def surprise_the_operator(evidence):
    evidence.record.faults[0].surprises.append("the member did not rejoin")


@trips(site.site_versions_survive)
def lose_a_version_of_the_site(evidence):
    evidence.replies("GET", "/v1/site/versions")[-1].reply["versions"].pop()


@trips(site.corrections_reach_the_past)
def leave_the_past_uncorrected(evidence):
    for answer in evidence.published.values():
        answer["site_version"] = 1
