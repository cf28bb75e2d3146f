#!/usr/bin/env bash
# M14: a model-made test. Eight hosts save in memory. Then the last one drops large packets (control: all packets), and its
# rank closes. The wait must not grow with the number of members.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/leavers
scenario <<'END'
job = Job(8, folder=True)
job.keeper()
ranks = [Process(f"r{n}", host, ["./leavers", "stay", "bytes=100000"], {**job.rank_env, "LANDFALL_RANK": str(n)})
         for n, host in enumerate(job.hosts)]
need(all(says(rank, "has step 1") for rank in ranks), "nothing was saved")
sh(" ".join(job.hosts[7].command("nft", "-f", "-")),
   "table ip n { chain o { type filter hook output priority 0; oif eth0 meta length > %d drop; }; }\n" % (0 if CONTROL else 1000))
touch("busy", "leave.7")
if not until(lambda: said(ranks[7], "has closed"), 20):
    bug("close has not returned after 20 s")
holds(said(ranks[7], "has closed")[0])
END
