#!/usr/bin/env bash
# K1, F16: a model-made test. With a timeout of 18 s, rank 3 of four is killed, and its partner 1 closes. Its first heir, rank
# 0, has a slow link, and closes too after 9 s. Rank 2 is then paused for 11 s (control: 2 s), which must cost only time.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
scenario <<'END'
job = Job(4, folder=True, LANDFALL_PEER_TIMEOUT=18)
job.keeper()
ranks = job.start()
must(ranks, "restore")
saves = [rank.post(f"save 1 {20_000_000 if n % 2 else 8}") for n, rank in enumerate(ranks)]
need(all_ok(rank.result(key, 30) for rank, key in zip(ranks, saves)), "nothing was saved")
sh(f"tc qdisc add dev {job.hosts[0].name} root tbf rate 10mbit burst 64k latency 2s")
ranks[3].kill()
ranks[1].post("close")
sleep(9)
ranks[2].stop()
ranks[0].post("close")
sleep(2 if CONTROL else 11)
ranks[2].resume()
need(until(lambda: ranks[0].status() == ranks[1].status() == 0, 60), "they did not close")
answer = ranks[2].do("restore", 40)
if answer != "ok 1":
    bug(f"after a pause within the timeout, restore gave {answer}")
holds("the checkpoint outlived the pause")
END
