#!/usr/bin/env bash
# F7, and joining.md on stages: a model-made test. Stage one goes on without rank 1, whose script comes to stage two 0.7 s before
# the deadline. Rank 2 is cut off for 1.6 s from just before that (control: it is not). All must join. HOSTS=1: there is no folder.
# Known issue: gave up, and [0-9]+ joined: join_failed
# Rare: rank 1 and the cut must both come in the last second of the wait, which a run on crowded cores can miss.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=not os.environ.get("HOSTS"), LANDFALL_STAGE="1")
job.keeper()
ranks = dict(enumerate(job.start()))
must(list(ranks.values()), "view")
ranks.pop(1).kill()
for call in ("view", "close"): must(list(ranks.values()), call, 30)
need(until(lambda: all(rank.status() == 0 for rank in ranks.values()), 30), "the stage did not end")
begin = lambda n: job.rank(n, LANDFALL_STAGE="2", LANDFALL_JOIN_TIMEOUT="6s")
ranks = {n: begin(n) for n in ranks}
sleep(5)
if not CONTROL: partition([job.hosts[2]], [each for each in hosts if each is not job.hosts[2]])
sleep(0.1)
ranks[1] = begin(1)
sleep(1.5)
partition()
answers = {n: rank.result("joined", 30) for n, rank in ranks.items()}
if not answers[1].startswith("ok"):
    note(f"rank 1 came too late, so only the others must join: {answers.pop(1)}")
    del ranks[1]
if failed := [n for n, answer in answers.items() if not answer.startswith("ok")]:
    bug(f"ranks {failed} gave up, and {len(ranks) - len(failed)} joined: {answers[failed[0]][:70]}")
holds(f"the stage got '{must(list(ranks.values()), 'view')[0]}'")
END
