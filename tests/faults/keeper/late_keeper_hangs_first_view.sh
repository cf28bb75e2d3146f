#!/usr/bin/env bash
# V4. The keeper of a job folder starts just after the ranks have joined, and one rank has nothing to do and closes.
# The others' next_view must give a view or an error. CONTROL=1: the keeper starts first.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
if CONTROL:
    job.keeper()
ranks = job.start()
if not CONTROL:
    job.keeper()
must(ranks[3:], "close")
views = together(ranks[:3], "view", 40)
if "pending" in views:
    bug("next_view has given neither a view nor an error after 40 s")
if not all(view == "ok 1 0,1,2 none" or view.startswith("no_keeper") for view in views):
    bug(f"a wrong answer: {views}")
holds(f"next_view gave {views[0][:80]}")
END
