#!/usr/bin/env bash
# K1, V7. Eight hosts have confirmed a checkpoint in memory. `landfall keeper` runs on the first, which alone is cut off for
# about 12 s. No process ends. When the cut has healed, the job must restore that checkpoint. To decide the race, the cut moves
# behind the second host for its last 1.5 s. TOGETHER=1 leaves that out. CONTROL=1: the keeper has a host of its own.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
scenario <<'END'
job = Job(8)
first, *others = job.hosts
home = job.keeper_hosts[0] if CONTROL else first
job.env["LANDFALL_KEEPER"] = f"{home.address}:7100"
touch("hold.end")
job.keeper(home)
ranks = [Process(f"r{n}", host, ["./saver", "to=2", "hold=hold"], {**job.env, **job.rank_env, "LANDFALL_RANK": str(n)})
         for n, host in enumerate(job.hosts)]
need(all(says(rank, "waits before end") and said(rank, "saved step 2") for rank in ranks), "nothing was saved")
sh("ip link set h1 nomaster")
need(says(ranks[0], "lost rank"), "the cut was not noticed")
if not os.environ.get("TOGETHER"):
    first.drop(others[1:])
sleep(float(os.environ.get("AFTER", "4")))
if not os.environ.get("TOGETHER"):
    others[0].drop(others[1:])
sh("ip link set h1 master net")
outcome = "restored step|restore failed: bad_checkpoint"
until(lambda: said(ranks[0], outcome), 1.5)
partition()
def outcomes(): return [line for rank in ranks for line in said(rank, outcome)]
need(until(outcomes, 20), f"no view began: {[rank.lines[-1] for rank in ranks]}")
if outcomes()[0] != "restored step 2":
    bug(f"only the keeper's host was cut off, and yet {outcomes()[0]}")
holds("the job restored step 2")
END
