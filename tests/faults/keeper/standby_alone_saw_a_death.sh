#!/usr/bin/env bash
# A model-made test of V11. The keeper's host is lost, and two others run a keeper. Ranks 2 and 3 of four are cut off with the second, and
# die there. Once the cut has healed, the job must go on with no operator. CONTROL=1: they live.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, keepers=3, LANDFALL_PEER_TIMEOUT="2s")
first, second, lost = job.keeper_hosts
job.keeper(lost)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
partition(ranks[:2] + [first], ranks[2:] + [second])
for host in first, second:
    job.keeper(host)
need(any(all("hears too few" in view for view in together(ranks, "view")) for _ in range(6)), "a keeper was sure, or not found")
if not CONTROL:
    for _ in range(2):
        ranks.pop().kill()
partition()
def next_view(rank: Process) -> None:
    while rank.do("view", 60).startswith("no_keeper"):
        pass
    done.append(rank)
done: list[Process] = []
for rank in ranks:
    threading.Thread(target=next_view, args=(rank,), daemon=True).start()
if not until(lambda: len(done) == len(ranks), 45) or not all_ok(together(ranks, "commit 2")):
    bug("the ranks stay with a keeper that can never be sure")
holds("the job went on")
END
