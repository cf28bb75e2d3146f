#!/usr/bin/env bash
# A model-made test of V14, "a retired process ends only itself". Rank 2 is paused and retired in stage one. In stage two the keeper
# is restarted, and the old process wakes and aborts. Stage three must join. CONTROL=1: the old process is killed instead.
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
old.resume()
need(not old.do("view", 30).startswith("ok"), "the old process got a view")
if not CONTROL:
    need(old.do("abort 7") == "exited 7", "the old process did not abort")
old.kill()
must(ranks, "commit 2")
must(ranks, "close")
ranks = [job.rank(rank, LANDFALL_STAGE="three") for rank in range(3)]
if not all_ok(joined := [rank.result("joined", 30) for rank in ranks]):
    bug(f"stage three cannot join after a retired process's abort: {joined[0][:100]}")
holds("stage three joined")
END
