#!/usr/bin/env bash
# A model-made test of joining.md, "the next stage waits `join_timeout` for it, and then starts without it". Stage one goes
# on without rank 1 (VICTIM) of 16 (RANKS). The others begin stage two together, as the ranks of a script do, and must all join it.
# CONTROL=1: they begin it 0.2 s apart. HOSTS=1: there is no folder.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(int(os.environ.get("RANKS", "16")), folder=not os.environ.get("HOSTS"), LANDFALL_STAGE="1")
job.keeper()
ranks = dict(enumerate(job.start()))
must(list(ranks.values()), "view")
ranks.pop(int(os.environ.get("VICTIM", "1"))).kill()
for call in ("view", "close"): must(list(ranks.values()), call, 30)
need(until(lambda: all(rank.status() == 0 for rank in ranks.values()), 30), "the stage did not end")
with open("gate", "w") as gate:
    if not CONTROL: fcntl.flock(gate, fcntl.LOCK_EX)
    for n in ranks:
        env = {**job.env, **job.rank_env, "LANDFALL_RANK": str(n), "LANDFALL_STAGE": "2", "LANDFALL_JOIN_TIMEOUT": "6s"}
        ranks[n] = Process(f"r{n}", job.hosts[n], ["sh", "-c", "flock -s gate true; exec ./rank"], env)
        if CONTROL: sleep(0.2)
    sleep(0.5)
answers = {n: rank.result("joined", 30) for n, rank in ranks.items()}
if failed := [n for n, answer in answers.items() if not answer.startswith("ok")]:
    bug(f"ranks {failed} gave up, and {len(ranks) - len(failed)} joined: {answers[failed[0]][:70]}")
holds(f"the stage got '{must(list(ranks.values()), 'view')[0]}'")
END
