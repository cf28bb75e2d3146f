#!/usr/bin/env bash
# V6, V7. The whole network is out three times, for 7 s each, and the program commits nothing between. After each,
# every rank reaches every other and passes a barrier. None is at fault, so all must stay members.
# CONTROL=1: a commit follows each outage.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(6)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
for outage in (1, 2, 3):
    waits = [rank.post("wait") for rank in ranks]
    partition(*[[host] for host in hosts])
    need(until(lambda: all(key in rank.answers for rank, key in zip(ranks, waits)), 12), "the view did not end")
    partition()
    sleep(3)
    views = together(ranks, "view", 20)
    if not all(view.startswith("ok") and view.split()[2] == "0,1,2,3,4,5" for view in views):
        bug(f"after outage {outage}, on a healed network, next_view gave {[view[:8] if view[:2] != 'ok' else view for view in views]}")
    must(ranks, "barrier")
    if CONTROL:
        must(ranks, f"commit {outage}")
    sleep(3)
holds("all six are members after three outages")
END
