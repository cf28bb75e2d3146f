#!/usr/bin/env bash
# M14 and K1: a model-made test. Rank 3 of four is killed, so its partner 1 has the only copy of 20 MB. It closes, on a link that
# needs 16 s for those. The checkpoint must survive, and `close` take 6.8 s at most. CONTROL=1: the link is fast.
# Known issue: close took
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
scenario <<'END'
job = Job(4, folder=True)
job.keeper()
ranks = job.start()
must(ranks, "restore")
saves = [rank.post(f"save 1 {10_000_000 if n % 2 else 8}") for n, rank in enumerate(ranks)]
need(all_ok(rank.result(key, 30) for rank, key in zip(ranks, saves)), "nothing was saved")
if not CONTROL:
    sh(f"tc -n {job.hosts[1].name} qdisc add dev eth0 root tbf rate 10mbit burst 64k latency 50ms")
ranks[3].kill()
began = time.monotonic()
ranks[1].post("close")
need(until(lambda: ranks[1].status() == 0, 180), "it did not close")
took = time.monotonic() - began
if (answers := together(ranks[::2], "restore", 60)) != ["ok 1"] * 2:
    bug(f"the checkpoint is lost: {answers}")
if took > 6.8:
    bug(f"close took {took:.1f} s")
holds(f"it closed in {took:.1f} s")
END
