#!/usr/bin/env bash
# V5, V11. Two stages run at once under one keeper with no folder. The first is paused for a second, in which all members of the second
# commit 2 and the keeper is killed. The first wakes and commits, and the keeper is started again. Every rank lives, so the second
# stage must go on from commit 2. CONTROL=1: nobody is paused.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(2)
keeper = job.keeper()
first = job.start()
must(first, "view")
second = [job.rank(rank, LANDFALL_STAGE="second", LANDFALL_PORTS="25000-25100") for rank in range(2)]
joined = [rank.result("joined", 20) for rank in second]
if any(re.search("stage.*(runs|running)", answer) for answer in joined):
    holds(f"refused: {joined[0]}")
must(second, "view")
must(first + second, "commit 1")
for rank in [] if CONTROL else first:
    rank.stop()
must(second, "commit 2")
sleep(1)
keeper.kill()
for rank in first:
    rank.resume()
asked = [rank.post("commit 7") for rank in first]
sleep(0.2)
job.keeper()
outcome = first[0].result(asked[0], 15)
sleep(2)
views = next_view(second, 25)
if not all_ok(views) or not views[0].endswith(" 2"):
    bug(f"the first stage's commit gave '{outcome[:20]}'. For 25 s, with all ranks alive, the second stage got: {views[0]}")
need(all_ok(next_view(first, 15)), "the first stage did not go on")
holds(f"both stages went on, the second in view '{views[0][3:]}'")
END
