#!/usr/bin/env bash
# A model-made test of V13. Rank 2 is paused and retired in stage one. In stage two the keeper is restarted, and the old process wakes
# for a while. `landfall retire` must still work on stage two. CONTROL=1: the old process never wakes.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, LANDFALL_STAGE="one", LANDFALL_JOIN_TIMEOUT="8s", LANDFALL_PEER_TIMEOUT="2s")
keeper = job.keeper()
*ranks, old = job.start()
must([*ranks, old], "view")
old.stop()
need(job.landfall(keeper.host, "retire", "--ranks", "2").returncode == 0, "rank 2 was not retired")
must(ranks, "view")
must(ranks, "close")
sh("sed -i 's/$/:7300/' hosts")  # The old process still holds its port.
job.env["LANDFALL_STAGE"] = "two"
ranks = job.start()
must(ranks, "view")
keeper.kill()
job.keeper()
must(ranks, "commit 1")
if not CONTROL:
    old.resume()
    need(not old.do("view", 30).startswith("ok"), "the old process got a view")
old.kill()
must(ranks, "commit 2")
if (done := job.landfall(keeper.host, "retire", "--ranks", "1")).returncode != 0:
    bug(f"the command cannot retire a rank of the running stage: {done.stderr.strip()[-60:]}")
holds(f"rank 1 was retired, and the others got {together(ranks[::2], 'view')}")
END
