#!/usr/bin/env bash
# K1: a model-made test. Ranks 1 to 5 of six call exit(0), and hand step 1 to rank 0. All then save a larger step 2, the five
# in an exit handler. The hosts say that 16 MB are free (control: 16 GB). The save may fail, but some step must be left.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
sed "s/^MemAvailable:.*/MemAvailable: $(control && echo 16000000 || echo 16000) kB/" /proc/meminfo >meminfo
mount --bind meminfo /proc/meminfo || broken "cannot mount"
scenario <<'END'
job = Job(6, folder=True)
job.keeper()
ranks = job.start()
for call in ("restore", "save 1"): must(ranks, call)
for rank in ranks[1:]: rank.post("exit")
saved = together(ranks, "save 2 2000000")[0]
must(ranks[1:], "close")
answer = ranks[0].do("restore", 30)
if answer != "ok 2" and (all_ok([saved]) or answer != "ok 1"):
    bug(f"the save of step 2 gave {saved}, and restore gave {answer}")
holds(f"the save gave {saved}, and restore gave {answer}")
END
