#!/usr/bin/env bash
# A model-made test of I3 and V11 ("Ranks that have closed need not be heard"). In a job without views, two of four ranks finish
# and close. The keeper is restarted. Later rank 1 crashes, and its restart must join. CONTROL=1: the keeper stays.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
keeper = job.keeper()
ranks = job.start()
for n in (2, 3):
    ranks[0].post(f"receive {n} 1")
    must([ranks[n]], "send 0 1")
must(ranks[2:], "close")
if not CONTROL:
    keeper.kill()
    job.keeper()
sleep(3)
ranks[1].kill()
joined = job.rank(1, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=os.environ.get("PATIENCE", "10s")).result("joined", 130)
if not joined.startswith("ok"):
    bug(f"the restart is shut out: {joined[:52]} ... {joined[-45:]}")
holds("the restart joined")
END
