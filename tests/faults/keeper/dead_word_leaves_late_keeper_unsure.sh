#!/usr/bin/env bash
# A model-made test of keeper.md, "a keeper that starts after the ranks". Rank 0 of two loses its host and is retired before the keeper
# starts. Once `retire --dead` has exited with 0, rank 1 must get a view. CONTROL=1: it is rank 1 that is lost.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, LANDFALL_PEER_TIMEOUT="2s")
ranks = job.start()
partition([host for host in hosts if host is not hosts[int(CONTROL)]])
ranks.pop(int(CONTROL)).kill()
def retire(*more: str) -> bool:
    return job.landfall(job.keeper_hosts[0], "retire", "--ranks", str(int(CONTROL)), *more).returncode == 0
need(retire("--dead"), "the rank was not retired")
job.keeper()
if not ranks[0].do("view", 30).startswith("ok"):
    need(retire("--dead") or retire("--dead", "--last-commit", "none"), "the word was refused")
    if not (view := ranks[0].do("view", 30)).startswith("ok"):
        bug(f"`retire --dead` exited with 0, but the survivor gets {view}")
holds("the survivor went on")
END
