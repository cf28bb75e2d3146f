#!/usr/bin/env bash
# A model-made test of replacing.md, "any rank can be replaced". Two ranks use no views, and rank 0 is replaced through
# the folder (control: it is not). A keeper then starts, and is restarted. Rank 0 crashes, and its restart must join.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True)
ranks = job.start()
def restart():
    ranks[0].kill()
    ranks[0] = job.rank(0, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT="15s")
    return ranks[0].result("joined", 30)
need(CONTROL or restart().startswith("ok"), "the first restart did not join")
keeper = job.keeper()
sleep(2)
keeper.kill()
job.keeper()
sleep(3)
if not (answer := restart()).startswith("ok"):
    bug(f"the restart was refused: {answer}")
holds("the restart joined")
END
