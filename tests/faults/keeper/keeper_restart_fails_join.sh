#!/usr/bin/env bash
# I9, V11. The keeper is restarted while three ranks wait in join for the fourth, in a job with
# LANDFALL_RECOVERS=1. All must join.
# CONTROL=1: it is not restarted.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, LANDFALL_JOIN_TIMEOUT=25, LANDFALL_RECOVERS=1)
keeper = job.keeper()
ranks = [job.rank(rank) for rank in range(3)]
sleep(2)
if not CONTROL:
    keeper.kill()
    job.keeper()
sleep(1)
ranks.append(job.rank(3))
answers = [rank.result("joined", 30) for rank in ranks]
if not all_ok(answers):
    bug(f"{sum(not a.startswith('ok') for a in answers)} of 4 failed to join: {next(a for a in answers if not a.startswith('ok'))[:140]}")
views = together(ranks, "view")
if not all_ok(views):
    bug(f"all joined, but got no view: {views[0][:140]}")
holds("all joined, and got a view")
END
