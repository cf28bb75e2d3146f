#!/usr/bin/env bash
# A model-made test of V1 and V11. Rank 2 is cut off and retired as dead, which only rank 1 hears. Rank 0 pledges itself to a keeper on a
# copy of the folder from before that. Rank 1 dies, and rank 0 goes on with a keeper on the job's own folder. The copy's is told,
# truly, that rank 1 is dead and committed nothing. Rank 2 must get no view. CONTROL=1: rank 0 never meets the copy's keeper.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
sh("mkdir copy moving && mount --bind job copy && mount --bind job moving")
moving, own, copy = folders = [os.path.abspath(name) for name in ("moving", "job", "copy")]
ranks = [job.rank(rank, LANDFALL_JOB_DIR=folder) for rank, folder in enumerate(folders)]
need(all_ok(rank.result("joined", 20) for rank in ranks), "the ranks did not join")
sh("umount -l copy && cp -a job/. copy")
first, second = job.keeper_hosts
partition([ranks[0], first])
need(job.landfall(hosts[1], "retire", "--ranks", "2", "--dead").returncode == 0, "rank 2 was not retired")
job.folder = copy
job.keeper(first)
if not CONTROL:
    sh("mount --bind copy moving")
    need(ranks[0].do("view", 40).startswith("no_keeper"), "rank 0 did not wait for the copy's keeper in vain")
    sh("umount -l moving")
partition([ranks[1], second])
job.folder = own
job.keeper(second)
need(ranks[1].do("view", 40).startswith("no_keeper"), "rank 1 did not wait for rank 0 in vain")
ranks[1].kill()
partition([ranks[0], second], [ranks[1], second], [ranks[2], first])
need(any(all_ok(together(ranks[:1], "view", 30)) for _ in range(6)), "rank 0 got no view")
must(ranks[:1], "commit 1")
view = ranks[2].do("view", 40)
need(view.startswith("no_keeper"), f"rank 2 got {view} before the word")
job.folder = copy
job.landfall(first, "retire", "--ranks", "1", "--dead", "--last-commit", "none")
if (view := ranks[2].do("view", 40)).startswith(("ok", "pending")):
    bug(f"rank 0 committed 1 in view 1, and rank 2 then got '{view}' (number, members, commit)")
holds(f"rank 2 got {view[:30]}")
END
