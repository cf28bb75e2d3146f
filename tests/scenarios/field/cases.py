"""Each program judges its own figures. These functions give it hosts, and collect the verdicts."""

from pathlib import Path

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Switch, ip
from scenarios.harness.process import Process
from scenarios.harness.self_judging import finish, launch
from scenarios.harness.system import KIB, MIB, until


def start_on(switch: Switch, command: str) -> Job[Process]:
    job = Job(Process, len(switch.hosts), switch, SWITCH=switch.namespace())
    for host in switch.hosts:
        job.start(host, host, command.split())
    return job


@scenario("records", size=4 * KIB, depth=8)
@scenario("deep", size=4 * KIB, depth=3000)
@scenario("tiles", size=MIB, depth=8)
@scenario("subscribed", size=4 * KIB, depth=3000, call="subscribe")
def any_source_is_fair(size: int, depth: int, call: str = "receive") -> str:
    """A slow server takes from any of 15 equal senders. None gets under half of another's share."""
    return finish(*start_on(Switch(16), f"field_any_source {call} {size} {depth}"))


@scenario("2_ranks", ranks=2, mib=32, link="2gbit")
@scenario("4_ranks", ranks=4, mib=32, link="2gbit")
@scenario("8_ranks", ranks=8, mib=16, link="1gbit")
def a_large_allreduce_matches_a_ring(ranks: int, mib: int, link: str) -> str:
    """A large allreduce takes under 1.25 times as long as a ring of sends and receives."""
    return launch(f"-n {ranks} --link {link}", f"field_large_allreduce {mib}")


@scenario()
def survivors_outlive_mass_preemption() -> str:
    """23 of 48 hosts vanish at once, without a reset.

    Each survivor has its errors within 10 s, trades with the others with no gap over 1 s, and
    reduces with them. One new host can then join while the rest stay away.
    """
    switch = Switch(48)
    job = start_on(switch, "field_mass_preemption")
    until(lambda: job[0].log("ok") or job[0].log("BAD"), 40, 0.1)
    with switch.inside(0):  # The switch has no address, so from there no rank could be told.
        job.retire(range(26, 48))
    ip("link set v25 up")
    job.start(25, 25, ["field_mass_preemption", "replacement"], LANDFALL_JOIN_TIMEOUT=25)
    until(lambda: not job[25].alive, 70)
    Path("over").touch()
    return finish(*(job[rank] for rank in range(26)))


@scenario("slow_link", cause="link")
@scenario("long_task", cause="task")
def a_straggler_does_not_hold_up_a_multicast(cause: str) -> str:
    """One of 11 receivers is slow. The other ten take under twice their usual time."""
    return finish(*start_on(Switch(12, "500mbit"), f"field_multicast_straggler {cause}"))


@scenario("queue_1mb", queue="1mb")
@scenario("queue_4mb")
@scenario("queue_16mb", queue="16mb")
@scenario("default_control", congestion_control="")
@scenario("at_the_sender", sender=1, receiver=2)
def tiles_get_their_share_of_a_link(
    queue: str = "4mb", congestion_control: str = "reno", sender: int = 2, receiver: int = 0
) -> str:
    """Beside another program's TCP stream, tiles get half of what an ordinary socket gets."""
    default = Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text()
    command = f"field_shared_link {congestion_control or default} {sender} {receiver}"
    return finish(*start_on(Switch(3, "2gbit", queue), command))


@scenario("round_trip", kind="round_trip")
@scenario("stream", kind="stream")
@scenario("allreduce", kind="allreduce", ranks=4)
def no_size_is_a_cliff(kind: str, ranks: int = 2) -> str:
    """Eight more bytes never cost half as much time again."""
    return launch(f"-n {ranks} --cores {4 // ranks} --link 10gbit", f"field_size_cliffs {kind}")


@scenario("near")
@scenario("400us_away", delay="--delay-us 200")
@scenario("2ms_away", delay="--delay-us 1000")
def a_quiet_phase_slows_nothing(delay: str = "") -> str:
    """The first exchange after a long compute phase takes under twice as long as usual."""
    return launch(f"-n 2 --cores 2 --link 10gbit {delay}", "field_after_idle")


@scenario("both_are_used")
@scenario("one_fails", argument="cut")
def two_networks(argument: str = "") -> str:
    """Over two equal networks, a stream gets 1.8 times one link's rate, and outlives either."""
    switch = Switch(2, "1gbit")
    far_end = f"eth1 mtu 9000 netns {switch.namespace(1)}"
    switch.on(0, f"ip link add eth1 mtu 9000 type veth peer {far_end}")
    for host in switch.hosts:
        switch.on(host, f"ip addr add 10.8.0.{host + 1}/24 dev eth1 && ip link set eth1 up")
        switch.on(host, "tc qdisc add dev eth1 root tbf rate 1gbit burst 128kb limit 4mb")
    return finish(*start_on(switch, f"field_two_networks {argument}"))
