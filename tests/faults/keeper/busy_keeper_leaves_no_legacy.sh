#!/usr/bin/env bash
# A model-made test of V11 (the first row of the table in keeper.md). The keeper is killed, and rank 3 with it, while
# the others' reports of a commit wait in its sockets. Its host and the network stay up. The new keeper hears 3 ranks
# of 4, and must retire rank 3 as usual. CONTROL=1: no report is waiting when it is killed.
# BUSY=1: the keeper is not paused, and the ranks commit all the time. That shows it in some runs.
source "$(dirname "$0")/../harness/keepers.sh"
steps keeper_lab launched_jobs <<'END'
job = Job(4, folder=bool(os.environ.get("FOLDER")), LANDFALL_PEER_TIMEOUT=os.environ.get("TIMEOUT", 2))
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
sleep(1.2)
if os.environ.get("BUSY"):
    for rank in ranks:
        rank.post("commit 2 1000000")
    sleep(0.5)
else:
    keeper.stop()
    for rank in [] if CONTROL else ranks:
        rank.post("commit 2")
    sleep(0.05)
keeper.kill()
ranks[3].kill()
job.keeper()
views = next_view(ranks[:3], float(os.environ.get("PATIENCE", 10)))
if not all_ok(views):
    bug(f"the three ranks get no view from the new keeper: {views[0]}")
need(" 0,1,2 " in views[0], f"a strange view: {views}")
holds(f"the job went on in view '{views[0][3:]}'")
END
