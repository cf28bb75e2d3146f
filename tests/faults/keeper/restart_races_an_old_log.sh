#!/usr/bin/env bash
# V11, and replacing.md, "any rank can be replaced": a model-made test. Rank 1 is retired and replaced. It then crashes with the
# keeper, whose folder loses its entries since that retirement. Both are restarted at once, and rank 1 must join.
# CONTROL=1: the folder loses the retirement too. LATER=SECONDS: the rank is restarted so long after the keeper.
# Known issue: the restart was refused: join_failed rank 1 was given to a newer process
# Rare: the restart must read the log before a rank has given the keeper the rest of it.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import glob

job = Job(4, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
kept = glob.glob("job/log-*")
ranks[1].kill()
must([ranks[0], *ranks[2:]], "view")
if not CONTROL: kept = glob.glob("job/log-*")
ranks[1] = job.rank(1, LANDFALL_RESTARTED=1)
need(all_ok([ranks[1].result("joined", 20)]), "the first restart did not join")
for call in ("view", "commit 1"): must(ranks, call)
keeper.kill()
ranks[1].kill()
for entry in set(glob.glob("job/log-*")) - set(kept): os.remove(entry)
sleep(1.5)
job.keeper()
sleep(float(os.environ.get("LATER", "0")))
ranks[1] = job.rank(1, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT="20s")
answer = ranks[1].result("joined", 30)
if not all_ok([answer]): bug(f"the restart was refused: {answer}")
holds(f"the restart joined, and got '{must(ranks, 'view')[1]}'")
END
