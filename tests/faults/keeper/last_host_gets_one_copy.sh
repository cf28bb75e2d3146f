#!/usr/bin/env bash
# K1: a model-made test. Six ranks on three hosts save in memory, and ranks 2 to 5 close. Ranks 0 and 1 share a host
# (control: they do not). Once the 2 s for a renewal are long over, rank 1 is killed. Rank 0 must restore the checkpoint.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/leavers
scenario <<'END'
job = Job(6, folder=True)
job.keeper()
places = [0, 1, 0, 1, 2, 2] if CONTROL else [0, 0, 1, 1, 2, 2]
ranks = [Process(f"r{n}", job.hosts[place], ["./leavers", "stay"], {**job.rank_env, "LANDFALL_RANK": str(n)})
         for n, place in enumerate(places)]
need(all(says(rank, "has step 1") for rank in ranks), "nothing was saved")
sh("touch leave.2 leave.3 leave.4 leave.5")
need(until(lambda: all(rank.status() == 0 for rank in ranks[2:]), 20), "they did not leave")
sleep(4)
outcome = "failed: |has step 1"
before = len(said(ranks[0], outcome))
ranks[1].kill()
need(until(lambda: len(said(ranks[0], outcome)) > before, 30), "no view began")
if said(ranks[0], "failed: "):
    bug(f"one process was killed 4 s after the last close, and the job {said(ranks[0], 'failed: ')[0]}")
holds("the checkpoint outlived four closes and a crash")
END
