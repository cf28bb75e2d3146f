#!/usr/bin/env bash
# V11. The keeper is restarted on a job folder that has lost its log, but has its secret. It must learn the log from
# the ranks. CONTROL=1: the first entry is left.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import glob
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1 3")
keeper.kill()
for path in glob.glob("job/log-*"):
    if not (CONTROL and path == "job/log-0"):
        os.remove(path)
keeper = job.keeper()
for attempt in range(2):
    views = together(ranks, "view", 20)
    if views == ["ok 2 0,1,2 3"] * 3:
        holds("the keeper learned the log, and the job got its next view")
if keeper.status() not in (None, 0) and keeper.lines:
    holds(f"the keeper refused to start: {keeper.lines[-1]}")
bug(f"the keeper runs and prints no warning, but next_view gave: {views[0][:130]}")
END
