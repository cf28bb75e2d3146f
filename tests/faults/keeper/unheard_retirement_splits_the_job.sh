#!/usr/bin/env bash
# A model-made test of V1 and V11. The keeper enters the retirement of ranks 1 and 2, and is lost before any rank hears of it. All
# three pledge themselves to a keeper on a backup. Ranks 1 and 2 go on with that, while rank 0 is cut off with a third keeper, on
# the first one's folder. Rank 0 must get no view. CONTROL=1: nobody is retired.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
first, second = job.keeper_hosts
sh("mkdir copy moving && mount --bind job copy && mount --bind job moving")
moving, own, copy = [os.path.abspath(name) for name in ("moving", "job", "copy")]
keeper = job.keeper(first)
ranks = [job.rank(rank, LANDFALL_JOB_DIR=folder) for rank, folder in enumerate((moving, copy, copy))]
need(all_ok(rank.result("joined", 20) for rank in ranks), "the ranks did not join")
must(ranks, "view")
sh("mkdir backup && cp -a job/. backup")
partition(ranks)
if not CONTROL:
    before = sh("ls job/log-*")
    command = Process("retire", first, ["landfall", "retire", own, "--ranks", "1,2", "--dead"], {})
    need(until(lambda: sh("ls job/log-*") != before, 10), "the keeper did not enter the retirement")
    command.kill()
keeper.kill()
sh("mount --bind backup copy && mount --bind backup moving")
job.folder = copy
job.keeper(second)
partition([ranks[0], second], ranks[1:])
need(ranks[0].do("view", 40).startswith("no_keeper"), "rank 0 did not wait for the second keeper in vain")
partition([ranks[0], first], [*ranks[1:], second])
need(any(all_ok(together(ranks[1:], "view", 30)) for _ in range(6)), "ranks 1 and 2 got no view")
must(ranks[1:], "commit 1")
sh("umount -l moving")
job.folder = own
job.keeper(first)
for _ in range(2):
    if (view := ranks[0].do("view", 40)).startswith(("ok", "pending")):
        bug(f"ranks 1 and 2 committed 1 in view 2, and rank 0 then got '{view}' (number, members, commit)")
holds(f"rank 0 got {view[:30]}")
END
