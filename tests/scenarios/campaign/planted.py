"""Shows that each rule can fail, by planting one fault at a time in a record that passes."""

import copy
from collections.abc import Iterator
from typing import Any

from scenarios.campaign.agents import UnderAgents
from scenarios.campaign.random_blows import play
from scenarios.campaign.record import Event, Record, view_of
from scenarios.campaign.rules import RULES, check, true_values
from scenarios.harness.catalogue import scenario
from scenarios.harness.verdict import expect

# The rule that must catch it, what is wrong, the events, and their new fields.
Plant = tuple[str, str, list[Event], dict[str, Any]]


def plants_in_messages(record: Record) -> Iterator[Plant]:
    got, other = record.ok("receive")[:2]
    send = next(send for send in record["send"] if send.stamp == got.stamp)
    yield "right_message", "a damaged message", [got], {"holds": 0}
    yield "right_message", "a message in the wrong receive", [got], {"holds": other.stamp}
    yield "one_completion", "a second completion", [other], {"stamp": got.stamp}
    yield "true_outcome", "a false success", [got], {"code": "revoked"}
    yield "true_outcome", "a false not_delivered", [send], {"code": "revoked", "undelivered": True}
    yield "errors_in_time", "a late error", [got], {"at": record["harm"][-1].at + 11}
    yield "right_sum", "a wrong sum", record.ok("step")[:1], {"sum": 1}
    yield (
        "old_views_are_over",
        "a message in an old view",
        [got],
        {"posted": record["view"][-1].at + 99},
    )


def plants_in_checkpoints(record: Record) -> Iterator[Plant]:
    *_, last = record.by_view("restore").values()
    oldest = min(save.step for save in record.ok("save"))
    values = list(enumerate(true_values(oldest)))
    yield "restores_are_whole", "a damaged block", last[:1], {"whole": False}
    yield "restores_are_whole", "a part of another step", last[:1], {"values": values[:1]}
    yield "restores_are_whole", "two steps", last[1:2], {"step": oldest, "values": values}
    yield "restores_are_whole", "a step that nobody saved", record["saving"], {"step": 0}
    yield "confirmed_saves_are_kept", "a lost save", last, {"step": oldest}
    yield "confirmed_saves_are_kept", "a lost folder", last, {"step": 0, "fell_back": True}
    yield "one_host_takes_no_checkpoint", "a needless fallback", last, {"fell_back": True}
    yield "one_host_takes_no_checkpoint", "a lost checkpoint", last, {"code": "bad_checkpoint"}


def plants_in_hosts(record: Record) -> Iterator[Plant]:
    first, second, *_ = record.by_view("view").values()
    drain = record["drained"][0]
    resumed = next(got for got in record["restore"] if view_of(got) == view_of(second[0]))
    yield "one_history", "two views of one number", first[:1], {"members": first[0].members[:-1]}
    yield "one_history", "a view that comes back", second[:1], {"view": first[0].view}
    yield "one_history", "a rank held twice", record["joined"], {"rank": 0}
    together = [got for got in record["restore"] if view_of(got) == view_of(resumed)]
    yield "plans_lose_no_work", "a repeated step", together, {"step": resumed.step - 1}
    yield "drains_succeed", "a refused drain", [drain], {"status": 1}
    yield "drains_succeed", "a slow drain", [drain], {"began": drain.at - 41}
    stays = next(view.host for view in first if view.host not in drain.hosts)
    yield "drained_hosts_are_not_needed", "a drained member", [drain], {"hosts": [stays]}
    yield "work_resumes", "a long stall", record["step"], {"at": record["harm"][-1].at + 21}
    yield "only_the_harmed_go", "a healthy rank that goes", record["harm"], {"hosts": []}
    yield "only_the_harmed_go", "a hiccup that ends a view", record["harm"], {"what": "hiccup"}
    yield "true_status", "a false 0", record["finish"], {"code": "revoked"}
    yield "true_status", "a false failure", record["exited"][:1], {"status": 1}
    yield "output_is_kept", "lost output", record["output"], {"text": ""}


@scenario()
def the_rules_catch_planted_records() -> str:
    """A short campaign passes, in which a host reboots after its rank was left out. Then each rule
    catches the faults that are planted in its record."""
    record = play(UnderAgents(seed=7, levels="both"), ["drain", "grow", "crash"])
    for breach in check(record):
        expect(False, f"the run itself fails: {breach}")
    rules = {rule.__name__: rule for rule in RULES}
    kinds = plants_in_messages, plants_in_checkpoints, plants_in_hosts
    plants = [plant for kind in kinds for plant in kind(record)]
    caught = 0
    for name, what, events, fields in plants:
        originals = [copy.copy(vars(event)) for event in events]
        for event in events:
            vars(event).update(fields)
        caught += expect(any(rules[name](record)), f"{name} missed {what}")
        for event, original in zip(events, originals, strict=True):
            vars(event).update(original)
    record.write("stalled", awaited="work")
    caught += expect(any(rules["job_becomes_whole"](record.read_on())), "a stall was missed")
    expect(len({name for name, *_ in plants}) + 1 == len(rules), "a rule has no planted fault")
    return f"{caught} of {len(plants) + 1} planted records caught, by {len(rules)} rules"
