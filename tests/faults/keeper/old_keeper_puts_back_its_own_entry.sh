#!/usr/bin/env bash
# A keeper enters a commit that only rank 2 hears of, and is stopped. Rank 2 dies and the folder loses its log, so a second
# keeper enters a retirement at that index. That one dies too, the folder loses its log again, and the first wakes with
# its own. The job must go on. CONTROL=1: the first is killed, and a new one starts.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT=2)
first = job.keeper()
ranks = job.start()
must(ranks, "view")
for rank in ranks[:2]:
    rank.host.drop([first.host, ranks[2].host])
ranks[2].post("commit 1")
need(until(lambda: os.path.exists("job/log-2"), 10), "the commit was not entered")
first.stop()
ranks[2].kill()
sh("rm job/log-*")
second = job.keeper(job.keeper_hosts[1])
need(until(lambda: all_ok(together(ranks[:2], "view", 20)), 30), "the second keeper did not take over")
second.kill()
sh("rm job/log-*")
if CONTROL:
    first.kill()
    first = job.keeper()
else:
    first.resume()
    until(lambda: os.path.exists("job/log-2"), 2)  # The time for it to put that back.
partition()
for _ in range(3):
    views = together(ranks[:2], "view")
    if all_ok(views):
        holds("the job went on")
bug(views[0])
END
