#!/usr/bin/env bash
# A model-made test. The keeper in charge shares its host with ranks 0 and 5. Rank 5 crashes just as that host is cut off, so the
# keeper enters that, and rank 0 has the entry too. The other keeper meanwhile lets a restart of rank 3 in. Rank 0 must stay a
# member. Then the second keeper dies, and the job must go on with the first. CONTROL=1: no cut.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(7, keepers=0)
job.env["LANDFALL_KEEPER"] = ",".join(f"{host.address}:7100" for host in job.hosts[:2])
job.hosts[5] = job.hosts[0]
sh("cat >hosts", "".join(host.address + "\n" for host in job.hosts))
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
second = job.keeper(job.hosts[1])
if not CONTROL:
    sh("ip link set h1 nomaster")
cut = time.monotonic()
ranks[1].post("commit 2")
ranks.pop(5).kill()
sleep(0.7)
ranks[3].kill()
sleep(1)
ranks[3] = job.rank(3, LANDFALL_RESTARTED=1)
sleep(4.3 - (time.monotonic() - cut))
sh("ip link set h1 master net")

def require_all(when: str) -> None:
    joined = ranks[3].result("joined", 25)
    views, end = ["no_keeper"], time.monotonic() + 20
    while any(view.startswith("no_keeper") for view in views) and time.monotonic() < end:
        views = together(ranks, "view", 20)
    if not all(view.startswith("ok") and view.split()[2] == "0,1,2,3,4,6" for view in views):
        bug(f"{when}, the restart's join gave {joined[:60]}, and next_view {[view[:60] for view in views]}")

require_all("after the cut")
second.kill()
ranks[3].kill()
sleep(1)
ranks[3] = job.rank(3, LANDFALL_RESTARTED=1)
require_all("after the second keeper's death")
holds("only the rank that had crashed is missing")
END
