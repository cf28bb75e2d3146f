#!/usr/bin/env bash
# V10, V11. The keeper is restarted on an old copy of the job folder, in which rank 2 is vacant, while a spare waits.
# Nobody restarts or retires a rank. The keeper must catch up, and the job go on. CONTROL=1: no spare waits.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=2)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
ranks[2].kill()
must(ranks[:2], "view")
sh("cp -a job backup")
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
need(ranks[2].result("joined", 15).startswith("ok"), "the replacement did not join")
must(ranks, "view")
must(ranks, "commit 1")
if not CONTROL:
    spare = job.rank(3, job.keeper_hosts[1], LANDFALL_SIZE=4, LANDFALL_SPARES=1)
sleep(2)
# Three times, since the spare must ask the new keeper before a rank does.
for number in (2, 3, 4):
    keeper.kill()
    sh("rm job/log-* && cp -a backup/log-* job/")
    sleep(1.3)
    keeper = job.keeper()
    sleep(5)
    commits = together(ranks, f"commit {number}", 15)
    views = together(ranks, "view", 20)
    if not all_ok(views):
        views = together(ranks, "view", 20)
    if views != [f"ok {number + 2} 0,1,2 {number}"] * 3:
        bug(f"restart {number - 1}: all three ranks and the keeper run, but a commit gave {commits[0][:9]} and next_view '{views[0][:90]}'")
holds("the keeper caught up three times, and the job went on")
END
