#!/usr/bin/env bash
# K1, "a slow or busy peer is not dead": a model-made test. Ranks 1 and 2 of three close. Rank 0's link is fast for 5 MB,
# and then carries 0.5 Mbit/s (control: 20) for 15 s. Rank 0 must restore the checkpoint.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
scenario <<'END'
job = Job(3, folder=True)
job.keeper()
ranks = job.start()
must(ranks, "restore")
saves = [rank.post(f"save 1 {12_000_000 if n == 1 else 8}") for n, rank in enumerate(ranks)]
need(all_ok(rank.result(key, 30) for rank, key in zip(ranks, saves)), "nothing was saved")
sh(f"tc qdisc add dev {job.hosts[0].name} root tbf rate {20 if CONTROL else 0.5}mbit burst 5m latency 50ms")
together(ranks[1:], "close", 15)
sh(f"tc qdisc del dev {job.hosts[0].name} root")
need(until(lambda: ranks[1].status() == ranks[2].status() == 0, 60), "they did not close")
answer = ranks[0].do("restore", 40)
if answer != "ok 1":
    bug(f"the link only slowed down, and restore gave {answer}")
holds("the checkpoint outlived the closes")
END
