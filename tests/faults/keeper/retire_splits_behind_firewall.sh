#!/usr/bin/env bash
# A model-made test of V1, V5 and V6. A firewall that rejects calls cuts off the host of the keeper and rank 0. The others
# go on with a second keeper. On the first host, `landfall retire` without --dead must be refused. RESTART=1: ranks 1 and 2
# are restarted there instead. CONTROL=1: the firewall drops packets.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import os
job = Job(3, LANDFALL_PEER_TIMEOUT="2s")
job.env["LANDFALL_KEEPER"] = f"{job.hosts[0].address}:7100," + job.env["LANDFALL_KEEPER"]
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
side = hosts[:1]
for host in [] if CONTROL else hosts:
    others = ", ".join(other.address for other in hosts if (other in side) != (host in side))
    rule = f"ip daddr {{ {others} }} tcp flags == syn reject with tcp reset; ip daddr {{ {others} }} drop;"
    sh(" ".join(host.command("nft", "-f", "-")), f"table ip f {{ chain o {{ type filter hook output priority 0; {rule} }}; }}\n")
if CONTROL:
    partition(hosts[1:])
job.keeper()
need(any(all_ok(views := together(ranks[1:], "view")) for _ in range(5)), "the second keeper gave no view")
must(ranks[1:], "commit 2")
few = ranks[:1]
if os.environ.get("RESTART"):
    sh("cat >moved", f"{side[0].address}\n" * 3)
    few += [job.rank(rank, side[0], LANDFALL_RESTARTED=1, LANDFALL_HOSTS="moved") for rank in (1, 2)]
    note(str([rank.result("joined", 4) for rank in few]))
else:
    job.landfall(side[0], "retire", "--ranks", "1,2")
other = together(few, "view")
if all_ok(other) and all_ok(together(few, "commit 7")) and all_ok(together(ranks[1:], "commit 3")):
    bug(f"both sides commit, in '{views[0][3:]}' and '{other[0][3:]}' (number, members, commit)")
holds(f"rank 0 got {other[0][:30]}")
END
