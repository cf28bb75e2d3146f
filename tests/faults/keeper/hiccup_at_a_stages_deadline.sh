#!/usr/bin/env bash
# F7, and joining.md, "the next stage waits `join_timeout` for it, and then starts without it": a model-made test. A job with no
# folder goes on without rank 1. As stage two's wait ends, the keeper is paused for 4.5 s (control: it is not). All must join.
# CUT=RANK: that rank is cut off for as long instead.
# Known issue: gave up, and [0-9]+ joined: join_failed .* missing: rank 1
# Rare: the pause must begin in the last half second of the wait, which a run on crowded cores can miss.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(5, LANDFALL_STAGE="1")
keeper = job.keeper()
ranks = dict(enumerate(job.start()))
must(list(ranks.values()), "view")
ranks.pop(1).kill()
for call in ("view", "close"): must(list(ranks.values()), call, 30)
need(until(lambda: all(rank.status() == 0 for rank in ranks.values()), 30), "the stage did not end")
ranks = {n: job.rank(n, LANDFALL_STAGE="2", LANDFALL_JOIN_TIMEOUT="8s") for n in ranks}
sleep(7.5)
if "CUT" in os.environ and not CONTROL:
    host = job.hosts[int(os.environ["CUT"])]
    partition([host], [each for each in hosts if each is not host])
    sleep(4.3)
    partition()
elif not CONTROL:
    keeper.stop()
    sleep(4.5)
    keeper.resume()
answers = {n: rank.result("joined", 30) for n, rank in ranks.items()}
if failed := [n for n, answer in answers.items() if not answer.startswith("ok")]:
    bug(f"ranks {failed} gave up, and {len(ranks) - len(failed)} joined: {answers[failed[0]][:70]}")
holds(f"the stage got '{must(list(ranks.values()), 'view')[0]}'")
END
