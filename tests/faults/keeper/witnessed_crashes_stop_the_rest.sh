#!/usr/bin/env bash
# Three ranks of five crash in a job without views, and the keeper sees that. The other two are no minority, and replacements on
# other hosts need neither a majority nor a wait.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5)
spares = [Host() for _ in range(3)]
job.keeper()
ranks = job.start()
waiting = ranks[1].post("receive 0 1")
for rank in ranks[2:]:
    rank.kill()
sleep(12)
results = [ranks[0].do("send 1 1"), ranks[1].result(waiting, 10)]
if not all_ok(results):
    bug(f"the two that remain got {[result[:80] for result in results]}")
with open("moved", "w") as moved:
    moved.writelines(host.address + "\n" for host in job.hosts[:2] + spares)
began = time.monotonic()
new = [job.rank(rank, host, LANDFALL_RESTARTED=1, LANDFALL_HOSTS="moved") for rank, host in zip((2, 3, 4), spares)]
joined = [rank.result("joined", 40) for rank in new]
took = time.monotonic() - began
if not all_ok(joined) or took > 7:
    bug(f"after {took:.1f} s the replacements had {[answer[:80] for answer in joined]}")
holds(f"the two went on, and the replacements joined in {took:.1f} s")
END
