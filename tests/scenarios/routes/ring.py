"""`landfall replay` of a ring, on hosts that the launcher makes."""

import re
import subprocess
from pathlib import Path

from scenarios.harness.catalogue import scenario
from scenarios.harness.system import attempt, shell
from scenarios.harness.verdict import need, verdict


def write_ring(path: str, ranks: int, work_us: int = 20_000) -> None:
    """Each rank needs only its two neighbours. 750 steps take 15 s, and every 50th has a tile."""
    rows = ["task,rank,work_us,bytes,inputs"]
    for step in range(750):
        for rank in range(ranks):
            inputs = [(step - 1) * ranks + (rank + side) % ranks for side in (-1, 0, 1) if step]
            work, size = 0 if rank else work_us, 4096 if step % 50 else 3_000_000
            rows.append(f"{step * ranks + rank},{rank},{work},{size},{' '.join(map(str, inputs))}")
    Path(path).write_text("\n".join(rows) + "\n")


def replay_ring(
    ranks: int, options: str, seconds: int, preludes: dict[int, str]
) -> subprocess.CompletedProcess[str]:
    """`preludes` has a command for each of some ranks, which runs on its host before it."""
    write_ring("graph.csv", ranks)
    script = [
        f'if [ "$LANDFALL_RANK" = {rank} ]; then ({command}) >/dev/null 2>&1; fi'
        for rank, command in preludes.items()
    ]
    script.append(f"exec landfall replay graph.csv --workers 1 --json {options}")
    Path("rank.sh").write_text("\n".join(script) + "\n")
    launch = attempt(f"landfall run -n {ranks} --link 1gbit -- sh rank.sh", seconds)
    print(launch.stdout)
    return launch


def digest_in(report: str) -> list[str]:
    return re.findall('"digest":"([0-9a-f]+)"', report)


@scenario("unused", cores=8, other=16)
@scenario("used", cores=8, other=6)
def a_job_outlives_a_dead_link(other: int, control: bool = False) -> str:
    """After 3 s, the link between two of 24 hosts dies for good. The job gets the right digest."""
    far_end = f"198.18.0.{other + 1}"
    Path("cut.nft").write_text(f"""table ip cut {{
        chain inwards {{ type filter hook input priority 0; ip saddr {far_end} drop; }}
        chain outwards {{ type filter hook output priority 0; ip daddr {far_end} drop; }}
    }}\n""")
    cut = "true" if control else "sleep 3 && nft -f cut.nft"
    launch = replay_ring(24, "", 90, {5: f"{cut} && touch was-cut &", other: "ip -o addr >address"})
    need(Path("was-cut").exists() and f"{far_end}/" in Path("address").read_text(), "no cut")
    if launch.returncode:
        return verdict(False, f"the job failed: {re.findall('.*lost.*', launch.stdout)[:1]}")
    write_ring("alone.csv", 24, work_us=0)
    right = need(digest_in(shell("landfall replay alone.csv --ranks 1 --json")), "no digest")
    found = digest_in(launch.stdout)
    return verdict(found == right, f"the digest is {found}, and one process gets {right}")


@scenario(cores=8)
def a_sparse_job_calls_few_hosts(control: bool = False) -> str:
    """In a ring of 96 hosts, a host meets few others, and hardly dials once the job runs."""
    ranks = 8 if control else 96
    # The neighbour table cannot show whom it met: the launcher fills that with every host.
    Path("met.nft").write_text("""table ip count {
        set met { type ipv4_addr; flags dynamic; }
        chain inwards { type filter hook input priority 0; add @met { ip saddr }; }
        chain outwards { type filter hook output priority 0; add @met { ip daddr }; }
    }\n""")
    Path("count.sh").write_text("""
        opens() { awk '/^Tcp: [0-9]/ { print $6 }' /proc/net/snmp; }
        sleep 6
        before=$(opens)
        sleep 8
        met=$(nft list set ip count met | grep -oF 198.18. | wc -l)
        echo "$met" $((($(opens) - before) / 8)) >counts
    """)
    launch = replay_ring(ranks, "--memory 32MiB", 120, {7: "nft -f met.nft; sh count.sh &"})
    if launch.returncode:
        return verdict(False, f"the job failed: {launch.stdout.splitlines()[-1:]}")
    hosts, rate = map(int, Path("counts").read_text().split())
    need(hosts, "nothing was counted")
    return verdict(
        hosts <= 40 and rate <= 5,
        f"rank 7 of {ranks} met {hosts} hosts, and opened {rate} connections a second",
    )
