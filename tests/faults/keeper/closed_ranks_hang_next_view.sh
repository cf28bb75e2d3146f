#!/usr/bin/env bash
# V4, V11. Two of four ranks close, and the keeper is restarted. The others' next_view must give a view or an
# error. CONTROL=1: the keeper is not restarted.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
must(ranks[2:], "close")
sleep(1)
if not CONTROL:
    keeper.kill()
    job.keeper()
views = together(ranks[:2], "view", 40)
if "pending" in views:
    bug("next_view has given neither a view nor an error after 40 s")
if not all(view == "ok 2 0,1 1" or view.startswith("no_keeper") for view in views):
    bug(f"a wrong answer: {views}")
holds(f"next_view gave {views[0][:80]}")
END
