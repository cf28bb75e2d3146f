#!/usr/bin/env bash
# I17, V7. Two listed keepers run. The link from rank 3 to the first dies. It must go round that link, and a commit must succeed with nobody retired. CONTROL=1: the second keeper does not run.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, keepers=2)
first, second = job.keeper_hosts
job.keeper(first)
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    job.keeper(second)
partition(ranks + [second], ranks[:3] + [first])
sleep(6)
commits = together(ranks, "commit 1", 20)
views = together(ranks, "view", 20)
if not all_ok(commits + views):
    bug(f"after one dead link: commits {[c[:12] for c in commits]}, views {[v[:16] for v in views]}")
holds(f"the job went on: {views[0]}")
END
