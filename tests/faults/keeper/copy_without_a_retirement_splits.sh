#!/usr/bin/env bash
# A model-made test of V1 and V11. Rank 2 is cut off and retired. A first keeper on a copy of the folder from before that hears
# all ranks, and then only rank 2. The others go on with a keeper on their own folder. CONTROL=1: the copy is from afterwards.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
sh("mkdir copy && mount --bind job copy")
own, copy = os.path.abspath("job"), os.path.abspath("copy")
ranks = [job.rank(rank, LANDFALL_JOB_DIR=folder) for rank, folder in enumerate((own, own, copy))]
need(all_ok(rank.result("joined", 20) for rank in ranks), "the ranks did not join")
sh("umount -l copy && cp -a job/. copy")
partition(ranks[:2])
need(job.landfall(hosts[0], "retire", "--ranks", "2").returncode == 0, "rank 2 was not retired")
sh(("cp -a job/. copy; " if CONTROL else "") + "mount --bind copy job")
first, second = job.keeper_hosts
partition(ranks[:2] + [first])
job.folder = copy
job.keeper(first)
together(ranks[:2], "view", 30)
partition(ranks[:2] + [second], ranks[2:] + [first])
sh("umount -l job")
job.folder = own
job.keeper(second)
need(any(all_ok(together(ranks[:2], "view", 30)) for _ in range(6)), "the larger side got no view")
must(ranks[:2], "commit 1")
if (view := ranks[2].do("view", 40)).startswith(("ok", "pending")):
    bug(f"ranks 0 and 1 committed 1, and rank 2 then got '{view}' (number, members, commit)")
holds(f"rank 2 got {view[:30]}")
END
