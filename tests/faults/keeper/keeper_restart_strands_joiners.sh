#!/usr/bin/env bash
# I3, V11. Three of five ranks have crashed and been retired, in a job with a hosts file. A short cut holds their replacements
# in `join`, and the keeper is killed and started again meanwhile. All five processes run, so they must get a view.
# CONTROL=1: the keeper stays.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(5)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
for n in range(3):
    ranks[n].kill()
    must(ranks[n + 1:], "view")
job.hosts[4].drop(job.hosts[:4])
new = [job.rank(n, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=os.environ.get("PATIENCE", 15)) for n in range(3)]
sleep(2)
if not CONTROL:
    keeper.kill()
partition()
if not CONTROL:
    job.keeper()
joins = [rank.result("joined", 130) for rank in new]
if not all_ok(joins):
    bug(f"the replacements never joined ({min(joins)[:51]}), and a survivor got {ranks[3].do('view')[:60]}")
holds(f"all got '{must(new + ranks[3:], 'view')[0]}'")
END
