#!/usr/bin/env bash
# A model-made test of V1, V5 and V11. Rank 2 crashes. The host of the keeper is suspended, and the job commits 2 with a
# second keeper. The first wakes. Rank 2 is restarted, and then ranks 0 and 1 crash in turn and are restarted.
# CONTROL=1: the first keeper never wakes.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
from concurrent.futures import ThreadPoolExecutor
job = Job(3, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
old = job.keeper()
ranks = job.start()
must(ranks, "view")
ranks[2].kill()
must(ranks[:2], "view")
must(ranks[:2], "commit 1")
old.stop()
job.keeper(job.keeper_hosts[1])
partition(job.hosts + job.keeper_hosts[1:])
need(any(all_ok(together(ranks[:2], "commit 2")) for _ in range(8)), "the second keeper did not take over")
partition()
old.kill() if CONTROL else old.resume()
sleep(5)
def next_views(some: list[Process]) -> list[str]:
    def ask(rank: Process) -> str:
        for _ in range(3):
            if not (view := rank.do("view")).startswith("no_keeper"):
                break
        note(f"{rank.name}: {view[:70]}")
        return view[:70]
    return list(ThreadPoolExecutor().map(ask, some))
def restart(rank: int) -> None:
    ranks[rank].kill()
    sleep(0.5)
    ranks[rank] = job.rank(rank, LANDFALL_RESTARTED=1)
    joined = ranks[rank].result("joined", 15)
    need(joined.startswith("ok"), f"rank {rank} got {joined}")
restart(2)
restart(0)
ranks[2].post("view")
need(all_ok(next_views(ranks[:2])), "the job did not go on")
restart(1)
views = next_views(ranks)
if any(view.startswith("ok") and not view.endswith(" 2") for view in views):
    bug(f"commit 2 was lost: the views are {views} (number, members, commit). Their commits: {together(ranks, 'commit 7', 3)}")
holds(f"the views are {views}")
END
