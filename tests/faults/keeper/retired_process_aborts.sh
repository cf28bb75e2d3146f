#!/usr/bin/env bash
# V14. Rank 2 is retired while it is cut off. The keeper is restarted, and just then the link heals and the retired
# process calls abort. It must end only itself. CONTROL=1: it is killed instead.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
old, rest = ranks[2], ranks[:2]
partition(rest + [keeper], [old])
together(rest, "wait", 12)
need(must(rest, "view", 25)[0] == "ok 2 0,1 none", "rank 2 was not retired")
must(rest, "commit 1")
sleep(3)
keeper.kill()
old.stop()
sleep(1.5)
# The ranks report once a second. Holding them for a moment makes sure that the abort comes first.
for rank in rest:
    rank.stop()
partition()
keeper = job.keeper()
old.post("abort 7")
old.kill() if CONTROL else old.resume()
until(lambda: old.status() is not None, 2)
for rank in rest:
    rank.resume()
sleep(3)
views = together(rest, "view", 20)
if not all_ok(views):
    views = together(rest, "view", 20)
if views != ["ok 3 0,1 1"] * 2:
    bug(f"the retired process exited with {old.status()} and printed '{old.lines[-1]}'. The job's next_view gave '{views[0][:100]}'")
holds(f"the retired process exited with {old.status()}, and the job went on")
END
