#!/usr/bin/env bash
# A model-made test of V13, and of replacing.md, "exits with 0 once the log has the entry". In a job with a late keeper and no views,
# all ranks are restarted in turn. Rank 0 then crashes, and is retired with `--dead`. CONTROL=1: the keeper starts first.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, LANDFALL_JOIN_TIMEOUT="10s")
if CONTROL:
    job.keeper()
ranks = job.start()
if not CONTROL:
    job.keeper()
def restart(rank: int) -> str:
    ranks[rank].kill()
    ranks[rank] = job.rank(rank, LANDFALL_RESTARTED=1)
    return ranks[rank].result("joined", 30)
def retire(*more: str) -> bool:
    return job.landfall(job.keeper_hosts[0], "retire", "--ranks", "0", "--dead", *more).returncode == 0
need(all_ok(restart(rank) for rank in range(3)), "a restart did not join")
ranks[0].kill()
before = sh("ls job/log-*")
need(retire() or retire("--last-commit", "none"), "the word was refused")
if sh("ls job/log-*") == before:
    bug(f"`retire --dead` exited with 0, but retired nobody. A restart of rank 1 then got '{restart(1)[:150]}'")
holds("the log has the retirement")
END
