#!/usr/bin/env bash
# V14, V11. Rank 2 is stopped and retired. The keeper dies, and an old copy of the job folder is put back. The retired
# process wakes and aborts, and the keeper is started again. The job must go on. CONTROL=1: the folder is kept.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
sh("cp -a job backup")
old, rest = ranks[2], ranks[:2]
old.stop()
together(rest, "wait", 12)
need(must(rest, "view", 25)[0] == "ok 2 0,1 none", "rank 2 was not retired")
must(rest, "commit 1")
keeper.kill()
if not CONTROL:
    sh("rm job/log-* && cp -a backup/log-* job/")
old.post("abort 7")
old.resume()
until(lambda: old.status() is not None, 5)
job.keeper()
sleep(3)
views = together(rest, "view", 20)
if views != ["ok 3 0,1 1"] * 2:
    bug(f"the retired process exited with {old.status()}, and the job's two ranks gave {[view[:60] for view in views]}")
holds(f"the retired process exited with {old.status()}, and the job went on")
END
