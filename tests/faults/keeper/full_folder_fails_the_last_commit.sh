#!/usr/bin/env bash
# A model-made test of `landfall keeper`. The job folder's disk is full for twice as long as ranks wait for a keeper, as they make
# the final commit. That must succeed once there is room. CONTROL=1: the disk has room.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, LANDFALL_PEER_TIMEOUT="3s")
sh("mount -t tmpfs -o size=1m,mode=700 none job")
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    sh("cat /dev/zero >job/filler; true")
keys = [rank.post(f"commit {2**64 - 1}") for rank in ranks]
need(CONTROL or until(lambda: "No space left" in "".join(keeper.lines), 30), "the keeper did not say that the disk is full")
ranks[0].result(keys[0], 10)
sh("rm -f job/filler")
if not all_ok(results := [rank.result(key, 30) for rank, key in zip(ranks, keys)]):
    bug(f"the final commit gave {results}")
holds("the final commit waited for room")
END
