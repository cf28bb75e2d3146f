"""The promises about views, checkpoints and hosts, as rules over a campaign's record.

Each yields what is wrong. journal/promises-checked-on-0.6.md says which promise it stands for.
"""

import functools
import re
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise

from scenarios.campaign.agents import DRAIN_SECONDS, GREAT, PLANNED
from scenarios.campaign.record import Event, Record, ViewId, view_of

Rule = Callable[[Record], Iterator[str]]
RULES: list[Rule] = []

PARTS = 24
WORD = 2**64
ERROR_SECONDS = 10
RESUME_SECONDS = 20


def rule(function: Rule) -> Rule:
    RULES.append(function)
    return function


def check(record: Record) -> list[str]:
    """The first breach of each rule, led by its name."""
    firsts = ((rule.__name__, next(rule(record), None)) for rule in RULES)
    return [f"{name}: {breach}" for name, breach in firsts if breach]


@functools.cache
def _states() -> list[list[int]]:
    return [list(range(PARTS))]


def true_values(step: int) -> list[int]:
    """The solver's arithmetic, done again without Landfall."""
    states = _states()
    while len(states) <= step:
        share = sum(states[-1]) % WORD // 7
        states.append(
            [(old * (2 * part + 3) + share) % WORD for part, old in enumerate(states[-1])]
        )
    return states[step]


def blow_at(record: Record, time: float) -> Event:
    calm = Event(name="no blow", began=time, at=time)
    return next((blow for blow in record["blow"] if blow.began <= time <= blow.at), calm)


def harms_in(record: Record, blow: Event) -> list[Event]:
    return [harm for harm in record["harm"] if blow.began <= harm.at <= blow.at]


def beginnings(record: Record) -> dict[ViewId, Event]:
    return {view: events[0] for view, events in record.by_view("view").items()}


@rule
def right_message(record: Record) -> Iterator[str]:
    for got in record.ok("receive"):
        if got.holds != got.stamp:
            yield f"a receive has another message, or a damaged one: {got}"


@rule
def one_completion(record: Record) -> Iterator[str]:
    for kind in "send", "receive":
        for message, count in Counter((end.run, end.stamp) for end in record[kind]).items():
            if count > 1:
                yield f"the {kind} of {message} completed {count} times"


@rule
def true_outcome(record: Record) -> Iterator[str]:
    receives = {(got.run, got.stamp): got for got in record["receive"]}
    for send in record["send"]:
        got = receives.get((send.run, send.stamp))  # A kill can come before its callback.
        if got and (send.undelivered if got.code == "ok" else send.code == "ok"):
            yield f"{send} contradicts {got}"


@rule
def errors_in_time(record: Record) -> Iterator[str]:
    for end in record["send"] + record["receive"] + record["step"]:
        if end.at - end.posted > ERROR_SECONDS:
            harms = [harm for harm in record["harm"] if harm.at < end.at]
            fault = [harm for harm in harms if harm.at < end.posted + 1][-1:] or harms[-1:]
            slept = any(
                harm.what in ("hang", "freeze") and end.host in harm.hosts for harm in fault
            )
            if not slept and end.at - max([end.posted, *(f.at for f in fault)]) > ERROR_SECONDS:
                yield f"{end.at - end.posted:.1f} s for {end}"


@rule
def right_sum(record: Record) -> Iterator[str]:
    for step in record.ok("step"):
        if step.sum != sum(true_values(step.step)) % WORD:
            yield str(step)


@rule
def one_history(record: Record) -> Iterator[str]:
    first = beginnings(record)
    for view in record["view"]:
        if view.members != first[view_of(view)].members:
            yield f"{view} differs from {first[view_of(view)]}"
        if [view.rank, view.generation] not in view.members:
            yield f"no member has {view}"
    holders = Counter((one.run, one.rank, one.generation) for one in record["joined"])
    yield from (f"two processes were {holder}" for holder, count in holders.items() if count > 1)
    for earlier, later in pairwise(sorted(record["view"], key=lambda view: (view.pid, view.at))):
        if earlier.pid == later.pid and later.view <= earlier.view:
            yield f"{later} followed view {earlier.view}"


@rule
def old_views_are_over(record: Record) -> Iterator[str]:
    """A process that was left out of a view completes nothing that it posts after that began."""
    ends = {view_of(old): new.at for old, new in pairwise(beginnings(record).values())}
    for done in record.ok("receive") + record.ok("send") + record.ok("step"):
        if done.posted > ends.get(view_of(done), done.posted):
            yield str(done)


def restores(record: Record) -> dict[ViewId, Event]:
    groups = record.by_view("restore").items()
    return {view: events[0] for view, events in groups if not events[0].finished}


@rule
def restores_are_whole(record: Record) -> Iterator[str]:
    first = restores(record)
    for got in (got for got in record.ok("restore") if not got.finished):
        truth = true_values(got.step)
        if not got.whole or any(value != truth[part] for part, value in got.values):
            yield f"wrong bytes in {got}"
        if got.step != first[view_of(got)].step:
            yield f"{got} differs from {first[view_of(got)]}"
        saves = (save for save in record["saving"] if view_of(save) < view_of(got))
        if got.step and all(save.step != got.step for save in saves):
            yield f"nobody saved {got}"


@rule
def confirmed_saves_are_kept(record: Record) -> Iterator[str]:
    saves, restored = record.by_view("save"), restores(record)
    in_memory = in_folder = last_run = 0
    for view in beginnings(record):
        if got := restored.get(view):
            if got.fell_back or got.run != last_run:
                in_memory = in_folder
            if got.step < in_memory:
                yield f"step {in_memory} was confirmed before {got}"
            in_memory, last_run = got.step, got.run
        for save in saves.get(view, []):
            in_memory, in_folder = max(in_memory, save.step), max(in_folder, save.in_folder)


@rule
def one_host_takes_no_checkpoint(record: Record) -> Iterator[str]:
    for got in record["restore"]:
        is_lost = got.fell_back or got.code == "bad_checkpoint"
        if is_lost and blow_at(record, got.at).name not in GREAT:
            yield str(got)


@rule
def plans_lose_no_work(record: Record) -> Iterator[str]:
    steps = record.by_view("step")
    for old, new in pairwise(restores(record).values()):
        done = max((step.step + 1 for step in steps.get(view_of(old), [])), default=0)
        if new.step < done and (blow := blow_at(record, new.at)).name in [*PLANNED, "shutdown"]:
            yield f"{blow.name} went back from step {done}: {new}"


@rule
def drains_succeed(record: Record) -> Iterator[str]:
    for drain in record["drained"]:
        if drain.status != 0 or drain.at - drain.began > DRAIN_SECONDS:
            yield str(drain)


@rule
def drained_hosts_are_not_needed(record: Record) -> Iterator[str]:
    """They were switched off at once. A view that counted on them would fail with a loss."""
    for drain in record["drained"]:
        blow = blow_at(record, drain.at)
        for end in record["send"] + record["receive"] + record["step"]:
            if blow.name in PLANNED and drain.at < end.at < blow.at and end.at - end.posted > 5:
                yield f"after {drain}, {end}"
        processes = {(one.run, one.rank, one.generation): one for one in record["joined"]}
        for view in (view for view in beginnings(record).values() if view.at > drain.at):
            for rank, generation in view.members:
                one = processes.get((view.run, rank, generation))
                if one and one.host in drain.hosts and one.at < drain.at:
                    yield f"after {drain}, {view} has {one}"


@rule
def work_resumes(record: Record) -> Iterator[str]:
    for harm in record["harm"]:
        if blow_at(record, harm.at).name not in ("blackout", "shutdown") and harm.what != "outage":
            took = resumed_after(record, harm)
            if took > RESUME_SECONDS:
                yield f"{took:.1f} s after {harm}"


def resumed_after(record: Record, harm: Event) -> float:
    """A step that is under way can outrun the fault, so only one that begins 0.5 s later counts."""
    later = (step.at for step in record.ok("step") if step.posted > harm.at + 0.5)
    return float(min(later, default=record["output"][0].at) - harm.at)


@rule
def job_becomes_whole(record: Record) -> Iterator[str]:
    for stall in record["stalled"]:
        yield f"after {blow_at(record, stall.at).name}, {stall.awaited} never came"


@rule
def only_the_harmed_go(record: Record) -> Iterator[str]:
    hosts = {(one.run, one.rank, one.generation): one.host for one in record["joined"]}
    for old, new in pairwise(beginnings(record).values()):
        blow = blow_at(record, new.at)
        all_harms = harms_in(record, blow)
        harms = [harm for harm in all_harms if harm.what not in ("hiccup", "leader")]
        is_harmless = all_harms and not harms
        if is_harmless and len(new.members) <= len(old.members):
            yield f"{blow.name} ended view {old.view}"
        for rank, generation in old.members:
            host = hosts[old.run, rank, generation]
            if [rank, generation] not in new.members and all(host not in h.hosts for h in harms):
                yield f"{blow.name} took rank {rank} on host {host} out of {new}"


@rule
def true_status(record: Record) -> Iterator[str]:
    results = [line for line in record["printed"] if " result " in line.text]
    done = {line.run for line in results} & {end.run for end in record.ok("finish")}
    for agent in record["exited"]:
        is_done = agent.run in done
        if agent.status == 0 and not is_done:
            yield f"the work is not done, but {agent}"
        if agent.status != 0 and is_done:
            yield f"the work is done, but {agent}"
    if not done:
        yield "the job never finished"


@rule
def output_is_kept(record: Record) -> Iterator[str]:
    """Of each process that lived to the end."""
    shown = set(re.findall(r"\d\.\d{6} (.*)", record["output"][0].text))
    finishers = {end.pid for end in record.ok("finish")}
    for line in record["printed"]:
        if line.pid in finishers and line.text not in shown:
            yield f"no agent printed {line}"
