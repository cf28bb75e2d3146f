#!/usr/bin/env bash
# V11. One keeper, with no folder, serves two stages. It is killed while the first runs, the second stage is started and waits for
# it, and it is started again. Every rank lives. The first stage must go on from its commit. CONTROL=1: the second starts 4 s later.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(2, LANDFALL_RECOVERS=1)
keeper = job.keeper()
first = job.start()
must(first, "view")
must(first, "commit 1")
def start_second():
    return [job.rank(rank, LANDFALL_STAGE="second", LANDFALL_PORTS="25000-25100") for rank in range(2)]
keeper.kill()
if not CONTROL:
    second = start_second()
sleep(2.2)  # An idle rank calls the keeper once a second.
job.keeper()
if CONTROL:
    sleep(4)
    second = start_second()
joined = [rank.result("joined", 20) for rank in second]
if all_ok(joined):
    together(second, "view")
views = next_view(first, 25)
if not all_ok(views) or not views[0].endswith(" 1"):
    bug(f"the second stage's join gave '{joined[0][:20]}'. For 25 s, with all ranks alive, the first stage got: {views[0]}")
need(all_ok(joined) or not CONTROL, f"the second stage did not join: {joined}")
holds(f"the first stage went on in view '{views[0][3:]}', and the second's join gave '{joined[0][:60]}'")
END
