import contextlib

from scenarios.campaign.agents import UnderAgents
from scenarios.campaign.blows import Campaign, Stalled
from scenarios.campaign.keepers import UnderKeepers
from scenarios.campaign.record import Record
from scenarios.campaign.rules import check, resumed_after
from scenarios.harness.catalogue import scenario
from scenarios.harness.verdict import expect, note


def play(campaign: Campaign, blows: list[str]) -> Record:
    with contextlib.suppress(Stalled):
        campaign.launch()
        for blow in blows:
            campaign.suffer(blow)
    campaign.finish()
    return campaign.record.read_on()


@scenario("under_agents", limit=420, job=UnderAgents)
@scenario("under_keepers", limit=420, job=UnderKeepers)
def random_blows(job: type[Campaign], seed: int = 1, blows: str = "", levels: str = "") -> str:
    """Hosts and keepers are killed, stopped and cut off, and return with an old or empty disk.
    Under agents, hosts are drained and added too. The members' record keeps every promise."""
    campaign = job(seed, levels)
    names = blows.split(",") if blows else campaign.draw_blows()
    note(campaign.summary, names)
    record = play(campaign, names)
    for breach in check(record):
        expect(False, breach)
    losses = [harm for harm in record["harm"] if harm.what in ("loss", "freeze", "cut")]
    slowest = max((resumed_after(record, harm) for harm in losses), default=0)
    return (
        f"{len(record['receive'])} messages, {len(record.by_view('view'))} views, "
        f"{len({save.step for save in record.ok('save')})} saves, resumed in {slowest:.1f} s; "
        f"{','.join(names)}; {campaign.summary}"
    )


@scenario()
def a_host_is_used_again_after_a_quick_reboot() -> str:
    """Without --restart, its new agent comes before the job has given up the old one."""
    campaign = UnderAgents(seed=7, levels="memory")
    for breach in check(play(campaign, ["quick_reboot"])):
        expect(False, breach)
    return f"the job has {campaign.ranks} ranks again"
