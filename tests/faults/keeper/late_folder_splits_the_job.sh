#!/usr/bin/env bash
# V1, V6, V11. The keeper has retired ranks 0 and 1 behind a partition, and 2 and 3 have gone on. Its host is lost.
# A new keeper is started on an empty job folder, on the side of 0 and 1, and an old copy is put back a second later.
# It must not give them a view. CONTROL=1: the copy is put back before the keeper starts.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True, keepers=2)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
sh("cp -a job backup")
left, right = ranks[:2], ranks[2:]
partition(left + [job.keeper_hosts[1]], right + [keeper])
together(ranks, "wait", 12)
need(must(right, "view", 25)[0] == "ok 2 2,3 1", "ranks 2 and 3 did not go on")
must(right, "commit 2")
keeper.kill()
sh("rm -r job && mkdir -m 700 job")
if not CONTROL:
    job.keeper(job.keeper_hosts[1])
    sleep(1)
sh("rm backup/keeper && cp -a backup/. job/")
if CONTROL:
    job.keeper(job.keeper_hosts[1])
views = together(left, "view", 25)
if any(view.startswith("ok") for view in views):
    bug(f"ranks 2,3 work in view '2 2,3 1' and have committed 2, but the retired ranks 0,1 got view '{views[0][3:]}' "
        f"(number, members, commit). Their commit of 2: {left[0].do('commit 2')}; a barrier of ranks 2,3: {together(right, 'barrier')[0]}")
if "pending" in views:
    bug(f"next_view hangs: {views}")
holds(f"ranks 0 and 1 got {views[0][:100]}")
END
