#!/usr/bin/env bash
# B4 (the brief's fourth promise). Ranks 3 and 4 are behind a cut, and are both replaced. As soon as the replacements have
# joined, the old rank 3 sends to the old rank 4. Neither end may report success. CONTROL=1: the cut heals first.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5, folder=True)
spares = [Host(), Host()]
job.keeper()
ranks = job.start()
must(ranks, "view")
old = ranks[3:]
def exchange():
    keys = old[0].post("send 4 1"), old[1].post("receive 3 1")
    return [rank.result(key, 15) for rank, key in zip(old, keys)]
need(exchange() == ["ok", "ok"], "no message passes")
partition(ranks[:3] + spares + job.keeper_hosts, old)
new = [job.rank(rank, host, LANDFALL_RESTARTED=1) for rank, host in zip((3, 4), spares)]
joined = [rank.result("joined", 40) for rank in new]
need(all_ok(joined), f"the replacements did not join: {joined}")
if CONTROL:
    partition()
    sleep(12)
sent, received = exchange()
if "ok" in (sent, received) or "pending" in (sent, received):
    bug(f"after both were replaced, the old rank 3's send gave '{sent[:40]}' and the old rank 4's receive '{received[:40]}'")
holds(f"the send gave '{sent[:40]}' and the receive '{received[:40]}'")
END
