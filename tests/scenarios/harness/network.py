"""Hosts are network namespaces. The scenario's own namespace is the network between them."""

import contextlib
import ctypes
import os
import struct
import subprocess
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from time import sleep

from scenarios.harness.system import now, shell
from scenarios.harness.verdict import need

CLONE_NEWNET = 0x40000000
ROUTER_ADDRESS = "10.0.0.1"

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def address(host: int) -> str:
    return f"10.1.{host // 200}.{host % 200 + 1}"


def addresses(hosts: Iterable[int]) -> str:
    """As a set for nftables."""
    return "{" + ",".join(map(address, hosts)) + "}"


def between(one: Iterable[int], other: Iterable[int], both_ways: bool = True) -> list[str]:
    """Matches for nftables: the packets from one set of hosts to the other, and perhaps back."""
    here, there = addresses(one), addresses(other)
    ways = [(here, there), (there, here)] if both_ways else [(here, there)]
    return [f"ip saddr {source} ip daddr {destination}" for source, destination in ways]


def ip(*commands: str) -> None:
    shell("ip -batch -", "\n".join(commands) + "\n")


def nft(*commands: str) -> None:
    shell("nft -f -", "\n".join(commands) + "\n")


class Network:
    """By itself it has no hosts, and every process runs on the scenario's loopback."""

    def __init__(self, hosts: int = 0) -> None:
        self._hub = os.open("/proc/self/ns/net", os.O_RDONLY)
        self._spaces: list[int] = []
        self.hosts = range(hosts)
        for _ in self.hosts:
            _check(_libc.unshare(CLONE_NEWNET))
            self._spaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
        _check(_libc.setns(self._hub, 0))

    def namespace(self, host: int | None = None) -> str:
        """A path for `ip` and `nsenter`. Without a host, that of the scenario's own."""
        return f"/proc/{os.getpid()}/fd/{self._hub if host is None else self._spaces[host]}"

    @contextlib.contextmanager
    def inside(self, host: int) -> Iterator[None]:
        """Moves this thread to the host, and with it the processes and sockets that it makes."""
        _check(_libc.setns(self._spaces[host] if self._spaces else self._hub, 0))
        try:
            yield
        finally:
            _check(_libc.setns(self._hub, 0))

    def on(self, host: int, command: str) -> str:
        with self.inside(host):
            return shell(command)

    def limit_rate(self, host: int, inwards: str, outwards: str | None = None) -> None:
        """Shapes the host's link. The texts are options of tc-tbf."""
        shell(f"tc qdisc replace dev v{host} root tbf {inwards}")
        if outwards:
            self.on(host, f"tc qdisc replace dev eth0 root tbf {outwards}")

    def bytes_to(self, host: int) -> int:
        rows = (line.split(":") for line in Path("/proc/self/net/dev").read_text().splitlines())
        return next(int(row[1].split()[8]) for row in rows if row[0].strip() == f"v{host}")


class Router(Network):
    """Each host has a link of its own to a router, which can filter what it forwards."""

    def __init__(self, hosts: int) -> None:
        super().__init__(hosts)
        router_mac, host_mac = "02:00:00:00:00:01", "02:00:00:00:00:02"
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        commands = [f"addr add {ROUTER_ADDRESS}/32 dev lo"]
        for host in self.hosts:
            far_end = f"name eth0 address {host_mac} netns {self.namespace(host)}"
            commands += [
                f"link add v{host} address {router_mac} type veth peer {far_end}",
                f"link set v{host} addrgenmode none",
                f"link set v{host} up",
                f"route add {address(host)}/32 dev v{host}",
                f"neigh add {address(host)} lladdr {host_mac} dev v{host} nud permanent",
            ]
        ip(*commands)
        for host in self.hosts:
            with self.inside(host):
                ip(
                    "link set lo up",
                    "link set eth0 addrgenmode none",
                    "link set eth0 up",
                    f"addr add {address(host)}/32 dev eth0",
                    f"route add default via {ROUTER_ADDRESS} dev eth0 onlink",
                    f"neigh add {ROUTER_ADDRESS} lladdr {router_mac} dev eth0 nud permanent",
                )
        self.filter()

    def filter(self, *rules: str) -> float:
        """Adds rules of nftables and returns the time. Each thread has rules of its own."""
        nft(
            "add table ip faults",
            f"add chain {self._chain()} {{ type filter hook forward priority 0; }}",
            *(f"add rule {self._chain()} {rule}" for rule in rules),
        )
        return now()

    def cut(
        self, one: Iterable[int], other: Iterable[int] | None = None, both_ways: bool = True
    ) -> float:
        """Silently drops what these hosts send to the others, by default to all others."""
        other = set(self.hosts) - set(one) if other is None else other
        return self.filter(*(f"{match} drop" for match in between(one, other, both_ways)))

    def heal(self) -> float:
        nft(f"flush chain {self._chain()}")
        return now()

    def shape(self, host: int, rate: str, queue_ms: int = 20) -> None:
        options = f"rate {rate} burst 256kb latency {queue_ms}ms"
        self.limit_rate(host, options, options)

    @staticmethod
    def _chain() -> str:
        return f"ip faults thread{threading.get_native_id()}"


class Switch(Network):
    """The hosts share one subnet, with jumbo frames. `queue` is that of each port of the switch."""

    def __init__(self, hosts: int, rate: str = "", queue: str = "4mb") -> None:
        super().__init__(hosts)
        macs = [f"02:00:00:00:00:{host:02x}" for host in self.hosts]
        ip("link add hub up type bridge")
        for host in self.hosts:
            far_end = f"eth0 address {macs[host]} mtu 9000 netns {self.namespace(host)}"
            ip(f"link add v{host} mtu 9000 master hub up type veth peer {far_end}")
            with self.inside(host):
                ip(
                    "link set lo up",
                    "link set eth0 up",
                    f"addr add {address(host)}/24 dev eth0",
                    *(f"neigh add {address(to)} lladdr {macs[to]} dev eth0" for to in self.hosts),
                )
            if rate:
                options = f"rate {rate} burst 128kb limit"
                self.limit_rate(host, f"{options} {queue}", f"{options} 4mb")


class DelayLine:
    """Holds every packet that a router forwards, and may lose some. It needs no netem."""

    def __init__(self, router: Router) -> None:
        self._process = subprocess.Popen(
            ["harness_delay_line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        need(self._process.stdout and self._process.stdout.readline(), "there is no /dev/net/tun")
        for setting in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
            setting.write_text("0")
        ip(
            "link set slow0 addrgenmode none",
            "link set slow0 txqueuelen 20000 up",
            "route add default dev slow0 table 9",
            *(f"rule add iif v{host} table 9" for host in router.hosts),
        )

    def set(self, round_trip: float, loss_percent: float = 0) -> None:
        assert self._process.stdin
        self._process.stdin.write(struct.pack("dd", round_trip / 2, loss_percent))
        sleep(0.02)
