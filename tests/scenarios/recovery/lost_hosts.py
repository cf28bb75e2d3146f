"""`landfall replay` under `landfall run`, on hosts that each have a network and a disk."""

import contextlib
import os
import re
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

from scenarios.harness.catalogue import scenario
from scenarios.harness.network import Router, address, ip
from scenarios.harness.system import now, shell
from scenarios.harness.verdict import expect, need, verdict
from scenarios.recovery.launch import Launch, digest_of

# It stands for ssh, which notices a dead host only after 30 s.
REMOTE_START = """
host=$PWD/hosts/$1
[ -e "$host/dead" ] || nsenter --net="$host/net" unshare --mount sh -c \\
  'mount --bind "$1/disk" disk && TMPDIR=$PWD/disk exec sh -c "$2"' sh "$host" "$2"
status=$?
[ -e "$host/dead" ] && sleep 30 && exit 255
exit $status
"""


class Site:
    """Each host sees its own disk in the place of the folder `disk`, with the parts on it."""

    def __init__(self, hosts: int) -> None:
        self.router = Router(hosts)
        Path("disk").mkdir()
        Path("remote-start").write_text(REMOTE_START)
        for host in self.router.hosts:
            shutil.copytree("parts", self.folder(host) / "disk/parts", copy_function=os.link)
            (self.folder(host) / "net").symlink_to(self.router.namespace(host))

    @staticmethod
    def folder(host: int) -> Path:
        return Path("hosts", address(host))

    def processes(self, host: int) -> Iterator[Path]:
        network = (self.folder(host) / "net").stat().st_ino
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "ns/net").stat().st_ino == network:
                    yield process

    def destroy(self, host: int) -> float:
        """As in a power cut, no packet tells anyone."""
        (self.folder(host) / "dead").touch()
        ip(f"route replace blackhole {address(host)}/32", f"link set v{host} down")
        lost_at = now()
        for process in self.processes(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process.name), signal.SIGKILL)
        shutil.rmtree(self.folder(host) / "disk", ignore_errors=True)
        return lost_at

    def kill_rank_zero(self) -> float:
        for process in self.processes(0):
            is_replay = (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"replay"]
            if is_replay and b"LANDFALL_RANK=0" in (process / "environ").read_bytes().split(b"\0"):
                os.kill(int(process.name), signal.SIGKILL)
                return now()
        return need(0.0, "rank 0 is not running")


def resumes(job: Launch, fault: str, at: float, ranks: int, limit: float) -> str:
    line = job.wait(f"view .*: {ranks} ranks go on", at)
    done, reading = map(float, re.findall(r"with (\d+) tasks done, after (\S+) s", line.text)[0])
    expect(done > 0, f"after {fault}, the work began again")
    took = line.at - at
    return verdict(took - reading <= limit, f"{fault} {took:.2f} s ({reading:.2f} reading)")


@scenario("with_agents", limit=400, cores=8, agents="yes")
@scenario("without_agents", limit=400, cores=8, agents="no")
def two_hosts_and_then_rank_zero(
    agents: str, hosts: int = 16, slots: int = 4, tasks: int = 400_000, block_scale: float = 0.25
) -> str:
    """64 ranks with one spare host lose two hosts and their disks, and then rank 0's process.
    The digest is right, and work resumes within 12 s of a lost host and 2 s of the crash."""
    ranks = hosts * slots
    generate = (
        f"landfall generate seismic --ranks {ranks} --tasks {tasks} --block-scale {block_scale}"
    )
    digest = digest_of(generate)
    shell(f"{generate} | landfall prepare - parts --ranks {ranks} --cores 1 --no-simulate")
    site = Site(hosts + 1)
    Path("hosts.txt").write_text(
        "".join(f"{address(h)} slots={slots}\n" for h in site.router.hosts)
    )
    job = Launch(
        f"landfall run --hosts hosts.txt --spare-hosts 1 --min-ranks {ranks - slots} --restart "
        f"--remote-start 'sh remote-start' --agents {agents} -- {shutil.which('landfall')} replay "
        "disk/parts --workers 1 --memory 128MiB --checkpoint-every 2 --json"
    )

    job.wait("saved")
    # The first has a hub. The second kept its copies, and goes as soon as work has resumed.
    figures = [
        resumes(job, "a host with a spare", site.destroy(2), ranks, 12),
        resumes(job, "a host without", site.destroy(2 + hosts // 2), ranks - slots, 12),
    ]
    job.wait("saved", now())
    figures.append(resumes(job, "rank 0", site.kill_rank_zero(), ranks - slots, 2))

    job.expect_to_finish(digest)
    return "resumed after " + ", ".join(figures)
