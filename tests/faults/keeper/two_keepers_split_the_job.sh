#!/usr/bin/env bash
# V1, V6, V11. The keeper's host falls silent, and a new keeper is started, which hears from every rank. Then the
# old host is back, on one side of a partition. Only one side may go on. CONTROL=1: the old keeper is dead.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, keepers=2)
old_host, new_host = job.keeper_hosts
old = job.keeper(old_host)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
partition(ranks + [new_host])
if CONTROL:
    old.kill()
job.keeper(new_host)
sleep(8)
left, right = ranks[:2], ranks[2:]
partition(left + [old_host], right + [new_host])
together(ranks, "wait", 12)
views = together(ranks, "view", 25)
if views[0].startswith("ok") and views[2].startswith("ok"):
    bug(f"both sides went on: ranks 0,1 in view '{views[0][3:]}' and ranks 2,3 in view '{views[2][3:]}' (number, members, commit). "
        f"Their commits of 2 and 3: {left[0].do('commit 2')}, {right[0].do('commit 3')}")
if "pending" in views:
    bug(f"next_view hangs: {views}")
holds(f"at most one side went on: {[view[:12] for view in views]}")
END
