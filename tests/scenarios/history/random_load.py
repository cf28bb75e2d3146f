from scenarios.harness.catalogue import scenario
from scenarios.harness.network import Router
from scenarios.harness.verdict import expect
from scenarios.history.injector import Injector
from scenarios.history.plan import PROFILES, Plan
from scenarios.history.recorded_job import RecordedJob


def record_a_run(plan: Plan) -> RecordedJob:
    job = RecordedJob(plan, Router(plan.ranks))
    Injector(job).run()
    job.finish()
    return job


@scenario(limit=230)
@scenario("with_lanes", limit=230, seed=1, has_lanes=True)
def random_load(
    seed: int = 7,
    seconds: float = 30,
    profile: str = "",
    ranks: int = 0,
    default_options: bool = False,
    faults: str = "",
    timeout_ms: int = 6000,
    has_lanes: bool = False,
) -> str:
    """Every promise holds for a random mix of all requests, under random faults.
    With lanes, ranks have up to four shards, and most records go by an urgent channel."""
    plan = Plan(seed, seconds, profile, ranks, default_options, faults, timeout_ms, has_lanes)
    breaches, report = record_a_run(plan).check()
    print(*report, sep="\n")
    expect(not breaches, "".join(breaches[:1]))
    return f"{report[-1]}; seed {seed}, {plan.profile}, {plan.ranks} ranks"


for number, name in enumerate(PROFILES, 11):
    scenario(name, limit=230, seed=number, profile=name)(random_load)
