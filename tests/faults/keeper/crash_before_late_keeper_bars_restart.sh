#!/usr/bin/env bash
# A model-made test of replacing.md, "any rank can be replaced". Four ranks use no views. Rank 1 crashes, and then the
# job's first keeper starts. It is restarted on its host (control: it is not). The restart of rank 1 must join.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
ranks = job.start()
ranks[1].kill()
keeper = job.keeper()
sleep(2)
if not CONTROL:
    keeper.kill()
    job.keeper()
answer = job.rank(1, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT="15s").result("joined", 30)
if not answer.startswith("ok"):
    bug(f"the restart was refused: {answer}")
holds("the restart joined")
END
