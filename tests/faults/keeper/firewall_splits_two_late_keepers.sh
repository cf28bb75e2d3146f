#!/usr/bin/env bash
# A model-made test of V1 and V11. A firewall that refuses calls cuts rank 2 off, in a job that has had no keeper. Each side retires
# the other in its own copy of the folder, and starts a keeper. Only one may commit. CONTROL=1: the firewall drops packets.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=0, LANDFALL_PEER_TIMEOUT="2s")
sh("mkdir copy && mount --bind job copy")
folders = [os.path.abspath(name) for name in ("job", "job", "copy")]
ranks = [job.rank(rank, LANDFALL_JOB_DIR=folder) for rank, folder in enumerate(folders)]
need(all_ok(rank.result("joined", 20) for rank in ranks), "the ranks did not join")
sh("umount -l copy && cp -a job/. copy")
partition(ranks[:2])
for host in [] if CONTROL else hosts[:2]:
    sh(" ".join(host.command(f"nft insert rule ip t i ip saddr {hosts[2].address} ip protocol tcp reject with tcp reset")))
if not CONTROL:
    hosts[2].drop([])
for rank, others in (0, "2"), (2, "0,1"):
    job.folder = folders[rank]
    job.landfall(hosts[rank], "retire", "--ranks", others)
    job.keeper(hosts[rank])
views = [must(ranks[:2], "view", 30)[0], ranks[2].do("view", 30)]
must(ranks[:2], "commit 10")
if all_ok(views) and ranks[2].do("commit 20").startswith("ok"):
    bug(f"both sides committed, in the views {views} (number, members, commit)")
holds(f"rank 2 got {views[1][:50]}")
END
