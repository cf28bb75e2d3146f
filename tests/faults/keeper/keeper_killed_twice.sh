#!/usr/bin/env bash
# V11 (the first row of the table in keeper.md). The keeper is killed and started again. As soon as the ranks have called it, it is
# killed again, and rank 3 with it. Both times the ranks see its connections close. The third keeper hears 3 ranks of 4, and must
# retire rank 3 as usual. CONTROL=1: the second keeper lives for 4 s.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(4)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
sleep(2)
keeper.kill()
keeper = job.keeper()
def callers():
    rows = [row.split() for row in open(f"/proc/{keeper.process.pid}/net/tcp6").readlines()[1:] + open(f"/proc/{keeper.process.pid}/net/tcp").readlines()[1:]]
    return {row[2].split(":")[0] for row in rows if row[1].endswith(f":{7100:04X}") and row[3] == "01"}
need(until(lambda: len(callers()) >= 3, 10), "the ranks did not call the second keeper")
sleep(4 if CONTROL else 0.05)
keeper.kill()
ranks[3].kill()
job.keeper()
views = next_view(ranks[:3], 40)
if not all_ok(views):
    bug(f"40 s after the third keeper's start, the three ranks have no view: {views[0]}")
need(views[0].endswith(" 0,1,2 1"), f"a strange view: {views}")
holds(f"the job went on in view '{views[0][3:]}'")
END
