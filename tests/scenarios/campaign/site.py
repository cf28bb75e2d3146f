"""Hosts that each have a network, a kernel's id and a disk, and run `landfall agent`."""

import contextlib
import os
import secrets
import shutil
import signal
import subprocess
import uuid
from collections.abc import Iterable
from pathlib import Path

from scenarios.harness.network import Router, address, addresses, nft

AS_A_HOST = 'mount --bind ../boot_id /proc/sys/kernel/random/boot_id && exec "$@"'


class Site:
    def __init__(self, hosts: int, settings: dict[str, str]) -> None:
        self.router, self.hosts = Router(hosts), range(hosts)
        self.settings = settings | {"LANDFALL_SECRET_FILE": str(Path("secret").resolve())}
        self.started: dict[int, subprocess.Popen[bytes]] = {}
        Path("secret").touch(0o600)
        Path("secret").write_text(secrets.token_hex(16))
        for host in self.hosts:
            self.disk(host).mkdir(parents=True)
            self.boot(host)
        nft(
            "add table ip site",
            "add set ip site dark { type ipv4_addr; }",
            "add chain ip site in { type filter hook prerouting priority 0; }",
            "add chain ip site out { type filter hook postrouting priority 0; }",
            "add rule ip site in ip saddr @dark drop",
            "add rule ip site out ip daddr @dark drop",
        )

    @staticmethod
    def disk(host: int) -> Path:
        return Path("hosts", str(host), "disk").resolve()

    def boot(self, host: int) -> None:
        """Checkpoints tell hosts apart by this id."""
        (self.disk(host).parent / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def start(self, host: int, command: str, **more: str) -> subprocess.Popen[bytes]:
        disk = self.disk(host)
        own = {"HOST": str(host), "TMPDIR": str(disk)}
        with self.router.inside(host), (disk.parent / "output").open("a") as output:
            return subprocess.Popen(
                ["unshare", "--mount", "sh", "-c", AS_A_HOST, "sh", *command.split()],
                cwd=disk,
                env=os.environ | self.settings | own | more,
                stdout=output,
                stderr=output,
            )

    def output(self) -> str:
        return "".join(path.read_text(errors="replace") for path in Path("hosts").glob("*/output"))

    def processes(self, host: int, word: str = "") -> list[int]:
        """With a word, those whose command has it near its start."""
        network, found = Path(self.router.namespace(host)).stat().st_ino, []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (process / "cmdline").read_text().split("\0")[:4]
                if (process / "ns/net").stat().st_ino == network and (not word or word in words):
                    found.append(int(process.name))
        return found

    def signal(self, hosts: Iterable[int], number: int, word: str = "") -> None:
        send([pid for host in hosts for pid in self.processes(host, word)], number)

    def unplug(self, hosts: Iterable[int]) -> None:
        nft(f"add element ip site dark {addresses(hosts)}")

    def plug_in(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            nft(*(f"{verb} element ip site dark {{{address(host)}}}" for verb in ("add", "delete")))

    def switch_off(self, hosts: list[int]) -> None:
        """No packet tells anyone, and no process sees another end."""
        self.unplug(hosts)
        self.signal(hosts, signal.SIGSTOP)
        while any(map(self.processes, hosts)):
            self.signal(hosts, signal.SIGKILL)

    def back_up(self, host: int) -> None:
        copy = self.disk(host).with_name("old")
        subprocess.run(["cp", "-aT", self.disk(host), copy], check=False, capture_output=True)

    def switch_on(self, host: int, disk: str) -> None:
        """With the same disk, an empty one, or the old one from `back_up`."""
        if disk != "same":
            shutil.rmtree(self.disk(host))
            self.disk(host).mkdir()
        if disk == "old":
            subprocess.check_call(["cp", "-aT", self.disk(host).with_name("old"), self.disk(host)])
        self.boot(host)
        self.plug_in([host])


def send(processes: Iterable[int], number: int) -> None:
    for pid in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
