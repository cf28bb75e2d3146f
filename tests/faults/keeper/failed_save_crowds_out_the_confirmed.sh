#!/usr/bin/env bash
# K1: a model-made test. The hosts say that 4 MB are free, so a rank takes as many bytes as it has. The save of step 2 fails
# since the keeper is down (control: no such save). Then three ranks of four close. Nonces are random, so it tries 12 jobs.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
sed "s/^MemAvailable:.*/MemAvailable: 4000 kB/" /proc/meminfo >meminfo
mount --bind meminfo /proc/meminfo || broken "cannot mount"
scenario <<'END'
for attempt in range(12):
    job = Job(4, folder=True, LANDFALL_PEER_TIMEOUT=2)
    keeper = job.keeper()
    ranks = job.start()
    for call in ("restore", "save 1 1000000"): must(ranks, call)
    keeper.kill()
    need(CONTROL or not all_ok(together(ranks, "save 2 1000000")), "the save did not fail")
    keeper = job.keeper()
    must(ranks[1:], "close")
    answer = ranks[0].do("restore", 30)
    if answer not in ("ok 1", "ok 2"):
        bug(f"in job {attempt}, after three closes, restore gave {answer}")
    for process in (*ranks, keeper): process.kill()
    sh("rm -r job")
holds("each checkpoint outlived the closes")
END
