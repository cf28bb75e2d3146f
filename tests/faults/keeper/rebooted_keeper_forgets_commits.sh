#!/usr/bin/env bash
# V1, V5, V11. The keeper runs on rank 0's host, with a hosts file. That host is cut off, so rank 0 goes on alone, and commits 2 as
# the only member. The host is rebooted, the cut heals, and the keeper and rank 0 are started again. Nobody retires anything by hand.
# No later view may lack a commit that succeeded. CONTROL=1: the cut heals and only rank 0 is restarted.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(4, keepers=0)
first = job.hosts[0]
job.env["LANDFALL_KEEPER"] = f"{first.address}:7100"
job.keeper(first)
ranks = job.start()
rest = ranks[1:]
must(ranks, "view")
must(ranks, "commit 1")
partition(rest)
together(ranks, "wait", 12)
alone = together(ranks[:1], "view", 25)[0]
confirmed = "2" if alone.startswith("ok") and all_ok(together(ranks[:1], "commit 2")) else "1"
sleep(1)
ranks[0].kill() if CONTROL else reboot(first)
partition()
if not CONTROL:
    job.keeper(first)
again = job.rank(0, LANDFALL_RESTARTED=1)
again.result("joined", 20)
views = together([again] + rest, "view", 30)
stale = [view for view in views if view.startswith("ok") and view.split()[-1] != confirmed]
if stale:
    bug(f"commit {confirmed} succeeded in view '{alone[3:]}' (number, members, commit). After the reboot, {len(stale)} ranks got view '{stale[0][3:]}'")
if "pending" in views[1:]:
    bug(f"next_view hangs: {views}")
need(confirmed == "2" or all_ok(views), f"neither side went on: {alone}, {views}")
holds(f"commit {confirmed} succeeded, and no later view lacks it: {[view[:14] for view in views]}")
END
