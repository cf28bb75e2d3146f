#!/usr/bin/env bash
# V5. The keeper runs on rank 0's host, with a hosts file. That one host drops off the network, rank 0 commits 2, and the
# host dies. The operator starts a keeper elsewhere and retires the dead rank. If the commit succeeded, later views must give it.
# CONTROL=1: the commit comes a second before the cut.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(4)
first, spare = job.hosts[0], job.keeper_hosts[0]
job.env["LANDFALL_KEEPER"] = f"{first.address}:7100,{spare.address}:7100"
job.keeper(first)
ranks = job.start()
rest = ranks[1:]
must(ranks, "view")
must(ranks, "commit 1")
if CONTROL:
    outcome = must(ranks[:1], "commit 2")[0]
    sleep(1)
partition(rest + [spare])
if not CONTROL:
    outcome = together(ranks[:1], "commit 2", 2)[0]
crash(first)
job.keeper(spare)
views = together(rest, "view", 30)
if not all_ok(views):
    retired = job.landfall(spare, "retire", "--ranks", "0")
    if retired.returncode != 0 and retired.stderr:
        holds(f"no view began without the commit, and retiring was refused: {retired.stderr.strip()}")
    views = next_view(rest, 30)
need(all_ok(views), f"the job did not go on: {views}")
last = views[0].split()[-1]
if outcome == "ok" and last != "2" or last not in ("1", "2"):
    bug(f"commit 2 gave '{outcome}'; after the loss of that one host, the next view starts from commit {last}")
holds(f"commit 2 gave '{outcome[:40]}', and the next view starts from commit {last}")
END
