#!/usr/bin/env bash
# I3, V7: a model-made test. Of 200 idle ranks on two cores, 50 close (control: are killed), and the rest get a view.
# The 50 are then restarted together, with no fault. All must join.
# Heavy: it starts 200 ranks.
# Busy: the roll calls use both cores.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
job = Job(8)
sh("cat >hosts", "".join(f"{host.address} slots=25\n" for host in job.hosts))
job.hosts, job.size, job.rank_env["LANDFALL_SIZE"] = [host for host in job.hosts for _ in range(25)], 200, "200"
job.keeper()
ranks = job.start()
must(ranks, "view", 40)
if CONTROL:
    for rank in ranks[::4]: rank.kill()
else:
    must(ranks[::4], "close")
rest = [rank for rank in ranks if rank not in ranks[::4]]
must(rest, "view", 40)
new = [job.rank(n, LANDFALL_RESTARTED=1) for n in range(0, 200, 4)]
together(rest, "wait", 30)
for rank in rest + new: rank.post("view")
need(until(lambda: all("joined" in rank.answers for rank in new), 130), "some are still in join")
failures = [rank.answers["joined"] for rank in new if not all_ok([rank.answers["joined"]])]
if failures:
    bug(f"{len(failures)} of 50 healthy replacements failed: {failures[0]}")
holds("all 50 joined")
END
