#!/usr/bin/env bash
# A model-made test. Two keepers share hosts with ranks, and the one in charge is cut off for 4.3 s. Meanwhile a rank elsewhere
# crashes and is restarted, which the other keeper enters. The rank beside the first must stay a member. CONTROL=1: no cut.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(5, keepers=0)
job.env["LANDFALL_KEEPER"] = ",".join(f"{host.address}:7100" for host in job.hosts[:2])
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
job.keeper(job.hosts[1])
if not CONTROL:
    sh("ip link set h1 nomaster")
cut = time.monotonic()
ranks[1].post("commit 2")
sleep(1.2)
ranks[3].kill()
sleep(1)
ranks[3] = job.rank(3, LANDFALL_RESTARTED=1)
sleep(4.3 - (time.monotonic() - cut))
sh("ip link set h1 master net")
joined = ranks[3].result("joined", 25)
views = together(ranks, "view", 20)
if not all(view.startswith("ok") and view.split()[2] == "0,1,2,3,4" for view in views):
    bug(f"the restart's join gave {joined[:60]}, and next_view {[view[:60] for view in views]}")
holds("all five are members")
END
