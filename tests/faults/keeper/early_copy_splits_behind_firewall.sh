#!/usr/bin/env bash
# A model-made test of V1, V5 and V11. A firewall that rejects calls cuts off rank 2, and the others commit. On a copy of
# the folder from before that, with the keeper down, they are retired without --dead. DROP=1: the firewall drops packets.
# CONTROL=1: the folder is the present one.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import os
job = Job(3, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
keeper = job.keeper()
ranks = job.start()
sh("cp -a job old")
side = [job.hosts[2], job.keeper_hosts[1]]
for host in [] if os.environ.get("DROP") else hosts:
    others = ", ".join(other.address for other in hosts if (other in side) != (host in side))
    rule = f"ip daddr {{ {others} }} tcp flags == syn reject with tcp reset; ip daddr {{ {others} }} drop;"
    sh(" ".join(host.command("nft", "-f", "-")), f"table ip f {{ chain o {{ type filter hook output priority 0; {rule} }}; }}\n")
if os.environ.get("DROP"):
    partition(side, [host for host in hosts if host not in side])
first = must(ranks[:2], "view", 20)
must(ranks[:2], "commit 1")
keeper.kill()
if not CONTROL:
    sh("rm -r job; cp -a old job")
job.landfall(side[1], "retire", "--ranks", "0,1")
job.keeper(side[1])
view = ranks[2].do("view")
if view.startswith("ok"):
    bug(f"one view number twice: '{first[0][3:]}', which committed 1, and '{view[3:]}'. Its commit: {ranks[2].do('commit 7')}")
holds(f"rank 2 got {view[:30]}")
END
