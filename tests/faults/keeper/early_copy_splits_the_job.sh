#!/usr/bin/env bash
# V1, V5, V11. Rank 2 is cut off before the first view, and the others commit. A keeper starts on its side, on a copy of the folder
# from before that view. `landfall retire` without --dead must be refused. CONTROL=1: the folder is the present one.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
sh("cp -a job old")
partition(ranks[:2] + job.keeper_hosts)
first = must(ranks[:2], "view", 20)
must(ranks[:2], "commit 1")
keeper.kill()
if not CONTROL:
    sh("rm -r job; cp -a old job")
partition(ranks[:2], ranks[2:] + job.keeper_hosts)
job.keeper()
job.landfall(job.keeper_hosts[0], "retire", "--ranks", "0,1")
view = together(ranks[2:], "view", 15)[0]
if view.startswith("ok"):
    bug(f"one view number twice: '{first[0][3:]}', which committed 1, and '{view[3:]}' (number, members, commit). Its commit: {ranks[2].do('commit 7')}")
holds(f"rank 2 got {view[:30]}")
END
