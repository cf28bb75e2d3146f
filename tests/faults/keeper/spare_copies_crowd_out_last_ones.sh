#!/usr/bin/env bash
# K1, "any number may leave at once": a model-made test. Four ranks of eight close at once (control: in turn), on hosts
# that say that 16 MB are free. Each of the others takes as much as it has, which is room for two copies of every part.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
sed 's/^MemAvailable:.*/MemAvailable: 16000 kB/' /proc/meminfo >meminfo
mount --bind meminfo /proc/meminfo || broken "cannot mount"
scenario <<'END'
job = Job(8, folder=True)
job.keeper()
ranks = job.start()
for call in ("restore", "save 1 3000000 4"): must(ranks, call)
leavers = [ranks[n] for n in (0, 1, 4, 5)]
for some in [[leaver] for leaver in leavers] if CONTROL else [leavers]: must(some, "close")
answer = together([rank for rank in ranks if rank not in leavers], "restore", 30)[0]
if answer != "ok 1":
    bug(f"four ranks closed, and restore gave {answer}")
holds("the checkpoint outlived four closes")
END
