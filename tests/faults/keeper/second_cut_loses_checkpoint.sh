#!/usr/bin/env bash
# A model-made test of K1 and V7. It is keeper/healed_cut_loses_checkpoint.sh, but the keeper's port was also out of reach for
# a few seconds at an earlier time, which ended no view. CONTROL=1: it was not.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
scenario <<'END'
job = Job(8)
first, *others = job.hosts
job.env["LANDFALL_KEEPER"] = f"{first.address}:7100"
touch("hold.end")
job.keeper(first)
ranks = [Process(f"r{n}", host, ["./saver", "to=2", "hold=hold"], {**job.env, **job.rank_env, "LANDFALL_RANK": str(n)})
         for n, host in enumerate(job.hosts)]
need(all(says(rank, "waits before end") and said(rank, "saved step 2") for rank in ranks), "nothing was saved")
for shut_out, seconds in [] if CONTROL else [(others, 3), (others[1:], 3)]:
    rules = "".join(f"ip saddr {host.address} tcp dport 7100 drop; " for host in shut_out)
    sh(" ".join(first.command("nft", "-f", "-")),
       "flush ruleset\ntable ip t { chain i { type filter hook input priority 0; " + rules + "}; }\n")
    sleep(seconds)
partition()
sleep(4)
need(not any(said(rank, "lost rank") for rank in ranks), "the first outage ended the view")
sh("ip link set h1 nomaster")
need(says(ranks[0], "lost rank"), "the cut was not noticed")
first.drop(others[1:])
sleep(4)
others[0].drop(others[1:])
sh("ip link set h1 master net")
outcome = "restored step|restore failed: bad_checkpoint"
until(lambda: said(ranks[0], outcome), 1.5)
partition()
def outcomes() -> list[str]: return [line for rank in ranks for line in said(rank, outcome)]
need(until(outcomes, 20), f"no view began: {[rank.lines[-1] for rank in ranks]}")
if outcomes()[0] != "restored step 2":
    bug(f"only the keeper's host was cut off, and yet {outcomes()[0]}")
holds("the job restored step 2")
END
