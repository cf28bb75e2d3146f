#!/usr/bin/env bash
# A model-made test of I4. A job with views has three hosts, with its keeper on the first, as in the Slurm recipe. Ranks 1
# and 2 crash, and rank 1's restart crashes in `join`. The next restarts must join. CONTROL=1: the keeper has a host of its own.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
job.keeper(job.keeper_hosts[0] if CONTROL else job.hosts[0], "--ignore-crashes")
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
for n in (1, 2):
    ranks[n].kill()
sleep(1)  # As the recipe does.
doomed = job.rank(1, LANDFALL_RESTARTED=1)
need(until(lambda: os.path.exists("job/log-3"), 15), "the first restart made no entry")
sleep(0.5)
need("joined" not in doomed.answers, "its join has returned")
doomed.kill()
ranks[1:] = [job.rank(n, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=os.environ.get("PATIENCE", "12s")) for n in (1, 2)]
asked = ranks[0].post("view")
joins = [rank.result("joined", 130) for rank in ranks[1:]]
if not all_ok(joins):
    bug(f"the job is stalled: rank 0 has '{ranks[0].result(asked, 5)[:50]}', and the restarts {[join[:52] for join in joins]}")
holds(f"all got '{must(ranks, 'view')[0]}'")
END
