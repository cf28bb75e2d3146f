#!/usr/bin/env bash
# V4, V7 (views.md: such a rank "is retired once the others have waited about 15 s"). Rank 3's host loses its mount of the job folder
# and its link to the keeper, and the keeper is restarted. The others must get a view or an error. CONTROL=1: no restart.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(4, folder=True)
keeper = job.keeper()
sh("mkdir mount && mount --bind job mount")
ranks = [job.rank(rank) for rank in range(3)] + [job.rank(3, LANDFALL_JOB_DIR=os.path.abspath("mount"))]
need(all_ok([rank.result("joined", 20) for rank in ranks]), "the ranks did not join")
must(ranks, "view")
must(ranks, "commit 1")
sleep(2)
sh("umount -l mount")
partition(ranks, ranks[:3] + job.keeper_hosts)
if not CONTROL:
    keeper.kill()
    job.keeper()
sleep(3)
own = ranks[3].post("view")
views = together(ranks[:3], "view", 60)
if "pending" in views:
    bug(f"ranks 0,1,2 have neither a view nor an error after 60 s. Rank 3 got '{ranks[3].result(own, 0)[:9]}', and still runs")
need(all_ok(views) or not CONTROL, f"the job did not go on: {views}")
holds(f"ranks 0,1,2 got '{views[0][:60]}'")
END
