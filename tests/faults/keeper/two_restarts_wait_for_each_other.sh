#!/usr/bin/env bash
# A model-made test of I3. A job without views has three hosts, with its keeper on the first, as in the Slurm recipe. Ranks 1 and
# 2 crash, and are restarted one just after the other. Both must join. CONTROL=1: the keeper has a host of its own.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
job.keeper(job.keeper_hosts[0] if CONTROL else job.hosts[0], "--ignore-crashes")
ranks = job.start()
for n in (1, 2):
    ranks[n].kill()
sleep(1)  # As the recipe does.
for n in (1, 2):
    ranks[n] = job.rank(n, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=os.environ.get("PATIENCE", "10s"))
    if n == 1 and not os.environ.get("TOGETHER"):
        need(until(lambda: os.path.exists("job/log-1"), 9), "the first restart made no entry")
        sleep(0.5)
joins = [rank.result("joined", 130) for rank in ranks[1:]]
for join in joins:
    note(join)
if not all_ok(joins):
    bug(f"the restarts do not join: {[join[:70] for join in joins]}")
holds("both restarts joined")
END
