#!/usr/bin/env bash
# Ranks 3 and 4 are stopped with a message between them, are replaced, and wake behind a cut. Their own clocks have hardly
# run. Rank 4 posts the receive at once, and neither end may report success.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5, folder=True)
spares = [Host(), Host()]
ranks = job.start()
sender, receiver = old = ranks[3:]
sent = sender.post("send 4 1")
keys = sender.post("send 4 2"), receiver.post("receive 3 2")
need(all_ok(rank.result(key, 15) for rank, key in zip(old, keys)), "no message passes")
partition(ranks[:3] + spares, old)
for rank in old:
    rank.stop()
new = [job.rank(rank, host, LANDFALL_RESTARTED=1) for rank, host in zip((3, 4), spares)]
joined = [rank.result("joined", 40) for rank in new]
need(all_ok(joined), f"the replacements did not join: {joined}")
received = receiver.post("receive 3 1")
for rank in old:
    rank.resume()
results = [sender.result(sent, 10), receiver.result(received, 10)]
if not all(result.startswith("peer_lost") for result in results) or "no majority" not in "".join(results):
    bug(f"the send and the receive gave {[result[:80] for result in results]}")
holds(f"the receive gave '{results[1][:120]}'")
END
