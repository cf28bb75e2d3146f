#!/usr/bin/env bash
# A model-made test of views.md, "later stages of a script start without it". Under `landfall keeper`, stage one goes on without
# rank 0, whose script has died too, and stage three without rank 2. The ranks come to each next stage one after another.
# HOSTS=1: the job has no folder. CONTROL=1: the scripts of those ranks go on, and come last.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=not os.environ.get("HOSTS"), LANDFALL_STAGE="1", LANDFALL_JOIN_TIMEOUT="10s", LANDFALL_PEER_TIMEOUT="2s")
job.keeper()
ranks = dict(enumerate(job.start()))
must(list(ranks.values()), "view")
for stage, victim in (2, 0), (3, None), (4, 2):
    if victim is not None:
        ranks.pop(victim).kill()
    must(list(ranks.values()), "view", 30)
    must(list(ranks.values()), "close")
    need(until(lambda: all(rank.status() == 0 for rank in ranks.values()), 30), "the stage did not end")
    # A rank that the last stage began without is not waited for again.
    patience = "10s" if victim is not None else "120s"
    for number in sorted(ranks, reverse=True) + [victim] * (CONTROL and victim is not None):
        ranks[number] = job.rank(number, LANDFALL_STAGE=stage, LANDFALL_JOIN_TIMEOUT=patience)
        sleep(2)
    if not all_ok(joined := [rank.result("joined", 40) for rank in ranks.values()]):
        bug(f"stage {stage} did not start: {joined[0][:150]}")
    view = must(list(ranks.values()), "view", 30)[0]
    if view.split()[2] != ",".join(map(str, sorted(ranks))):
        bug(f"stage {stage} got '{view}' for ranks {sorted(ranks)}")
holds(f"the last stage got '{view}'")
END
