#!/usr/bin/env bash
# V6, V7. `landfall keeper` runs on rank 0's host, whose cable is out for about 12 s. No process ends, and the cable is back
# before any `next_view` has given up. The next view must have all ranks, or all but rank 0.
# CONTROL=1: the keeper has a host of its own, which stays connected.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(8)
home = job.keeper_hosts[0] if CONTROL else job.hosts[0]
job.env["LANDFALL_KEEPER"] = f"{home.address}:7100"
job.keeper(home)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
sh("ip link set h1 nomaster")
together(ranks, "wait")
keys = [rank.post("view") for rank in ranks]
sleep(4.5)
early = ranks[0].answers.get(keys[0], "pending")
sh("ip link set h1 master net")
answers = [rank.result(key, 20) for rank, key in zip(ranks, keys)]
retired = [n for n, answer in enumerate(answers) if n > 0 and answer.startswith("replaced")]
if retired:
    bug(f"the keeper retired the healthy ranks {retired}: rank 0 had '{early}' as the cut ended, and then '{answers[0]}'")
need(all_ok(answers[1:]), f"no view began: {answers}")
holds(f"rank 1 got '{answers[1]}'")
END
