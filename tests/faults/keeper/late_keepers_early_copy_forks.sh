#!/usr/bin/env bash
# A model-made test of V11. The keeper is started after the ranks, and later dies. The folder is put back from a copy that was
# made before that start. Rank 2 crashes, and is both retired and restarted there. The next keeper must go on from the commit.
# CONTROL=1: the copy is from after that start.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
ranks = job.start()
if not CONTROL:
    sh("cp -a job old")
keeper = job.keeper()
must(ranks, "view")
if CONTROL:
    sh("cp -a job old")
must(ranks, "commit 1")
keeper.kill()
sh("rm -r job; cp -a old job")
ranks.pop().kill()
again = job.rank(2, LANDFALL_RESTARTED=1)
job.landfall(job.hosts[0], "retire", "--ranks", "2")
partition(job.hosts)
job.landfall(job.keeper_hosts[0], "retire", "--ranks", "2")
partition()
if sh("cd job; ls log-*") != sh("cd old; ls log-*"):
    bug("the log was forked: the copy has got an entry")
job.keeper(None, "--await-restarts", "30")
if not (joined := again.result("joined", 60)).startswith("ok"):
    bug(f"the restart did not join once a keeper ran: {joined}")
views = together(ranks + [again], "view", 60)
if not all(view.startswith("ok") and view.endswith(" 0,1,2 1") for view in views):
    bug(f"the job did not go on from its commit: {views}")
holds(f"nothing was written to the copy, and the job went on: {views[0]}")
END
