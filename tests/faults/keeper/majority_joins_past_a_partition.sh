#!/usr/bin/env bash
# B4: a model-made test. Ranks 1 and 2 of five are cut off, by a firewall that drops packets and then by one that resets connections.
# Rank 1's replacement has a majority, and enters the log. But rank 2 has not heard of it, so its `join` must fail and name that rank.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
def try_to_replace(verdict):
    job = Job(5, folder=True)
    ranks = job.start()
    spare = job.keeper_hosts[0]
    others = ", ".join(host.address for host in (job.hosts[0], *job.hosts[3:], spare))
    for rank in ranks[1:3]:
        rule = f"ip saddr {{ {others} }} meta l4proto tcp {verdict};"
        sh(" ".join(rank.host.command("nft", "-f", "-")), f"table ip t {{ chain i {{ type filter hook input priority 0; {rule} }}; }}\n")
    joined = job.rank(1, spare, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=11).result("joined", 40)
    if not joined.startswith("join_failed") or "for rank 2," not in joined:
        bug(f"with '{verdict}', join gave '{joined}'")
    if evicted := [rank.name for rank in ranks if "replaced" in rank.answers and rank is not ranks[1]]:
        bug(f"with '{verdict}', {evicted} were evicted")
    for rank in ranks: rank.kill()
    sh("rm -r job")

try_to_replace("drop")
try_to_replace("reject with tcp reset")
holds("both joins failed, and named rank 2")
END
