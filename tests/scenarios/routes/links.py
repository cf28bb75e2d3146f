"""Hosts with more than one link."""

from collections.abc import Callable
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Network, Switch, address, ip, nft
from scenarios.harness.process import Process
from scenarios.harness.self_judging import finish
from scenarios.harness.system import shell
from scenarios.harness.verdict import need, verdict


def shaper(device: str, mbit: int) -> str:
    return f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 128kb limit 4mb"


def stream(
    network: Network, peers: int, depth: int, meanwhile: Callable[[], object] = list, /, **env: str
) -> float:
    """Returns the rate at which the slowest rank receives, in Gbit/s."""
    job = Job(Process, len(network.hosts), network, **env)
    for host in network.hosts:
        job.start(host, host, f"routes_stream {peers} {depth}".split())
    meanwhile()
    finish(*job)
    return float(need(job[0].log("ok"), "there is no rate")[0].words[1])


def two_networks() -> Switch:
    switch = Switch(4, "1gbit")
    ip("link add second up type bridge")
    for host in switch.hosts:
        far_end = f"eth1 mtu 9000 netns {switch.namespace(host)}"
        ip(f"link add w{host} mtu 9000 master second up type veth peer {far_end}")
        shell(shaper(f"w{host}", 1000))
        switch.on(host, f"ip addr add 10.8.0.{host + 1}/24 dev eth1 && ip link set eth1 up")
        switch.on(host, shaper("eth1", 1000))
    return switch


@scenario("ring", peers=1)
@scenario("all_to_all", peers=3)
def four_hosts_fill_two_networks(peers: int) -> str:
    """Every host receives at nearly twice the rate that one network gives, while it sends as much."""
    switch = two_networks()
    one = stream(switch, peers, 4, LANDFALL_INTERFACE="eth0")
    two = stream(switch, peers, 4)
    return verdict(two >= 1.8 * one, f"{two} Gbit/s over both, and {one} over one")


@scenario("first", device="eth0")
@scenario("second", device="eth1")
def losing_either_network_fails_nothing(device: str) -> str:
    """While four hosts all stream to each other, one of them stops hearing one of its networks."""
    switch = two_networks()

    def cut() -> None:
        sleep(3)
        with switch.inside(0):
            nft(
                "add table ip t",
                "add chain ip t c { type filter hook input priority 0; }",
                f"add rule ip t c iif {device} drop",
            )

    rate = stream(switch, 3, 4, cut)
    need(rate < 1.1, "the cut had no effect")
    return verdict(rate > 0.7, f"{rate} Gbit/s at the slowest rank, from 5 s after the cut")


@scenario("colliding", mbits=(500, 500, 500, 500), depth=4, least_gbit=1.4)
@scenario("slow", mbits=(1000, 1000, 50), depth=1, least_gbit=0.6)
def a_hashed_flow_is_left_for_a_fresh_one(
    mbits: tuple[int, ...], depth: int, least_gbit: float
) -> str:
    """Two hosts have one address each, and links among which a hash of the ports chooses."""
    network = Network(2)
    for link in range(len(mbits)):
        ends = [
            f"name eth{link} address 02:00:00:00:00:01 mtu 9000 netns {network.namespace(host)}"
            for host in network.hosts
        ]
        ip(f"link add {ends[0]} type veth peer {ends[1]}")
    for host in network.hosts:
        with network.inside(host):
            ip("link set lo up", f"addr add {address(host)}/32 dev lo")
            for link, mbit in enumerate(mbits):
                ip(f"link set eth{link} addrgenmode none", f"link set eth{link} arp off up")
                shell(shaper(f"eth{link}", mbit))
            hops = " ".join(f"nexthop dev eth{link}" for link in range(len(mbits)))
            ip(f"route add {address(1 - host)}/32 src {address(host)} {hops}")
            Path("/proc/sys/net/ipv4/fib_multipath_hash_policy").write_text("1")
    rate = stream(network, 1, depth)
    return verdict(rate >= least_gbit, f"{rate} Gbit/s over links of {mbits} Mbit/s")
