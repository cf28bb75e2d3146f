#!/usr/bin/env bash
# A model-made test of V1 and V11. Rank 2 closes, and a job that has had no keeper is then cut in two. Each side retires the
# other in its own copy of the folder, and starts a keeper. Only one may commit. CONTROL=1: rank 2 stays, beside rank 0.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=0, LANDFALL_PEER_TIMEOUT="2s")
sh("mkdir copy && mount --bind job copy")
folders = [os.path.abspath(name) for name in ("job", "copy", "job")]
ranks = [job.rank(rank, LANDFALL_JOB_DIR=folder) for rank, folder in enumerate(folders)]
need(all_ok(rank.result("joined", 20) for rank in ranks), "the ranks did not join")
if not CONTROL:
    must([ranks.pop()], "close")
    need(all("left" in each for each in together(ranks, "receive 2 1")), "the close was not heard of")
sh("umount -l copy && cp -a job/. copy")
partition(ranks[::2])
for side in 0, 1:
    job.folder = folders[side]
    job.landfall(job.hosts[side], "retire", "--ranks", "1" if side == 0 else "0,2" if CONTROL else "0")
    job.keeper(job.hosts[side])
views = [must(ranks[::2], "view", 30)[0], ranks[1].do("view", 30)]
must(ranks[::2], "commit 10")
if all_ok(views) and ranks[1].do("commit 20").startswith("ok"):
    bug(f"both sides committed, in the views {views} (number, members, commit)")
holds(f"rank 1 got {views[1][:50]}")
END
