#!/usr/bin/env bash
# A model-made test. Three ranks of seven are stopped and started again. While those new processes wait for the old ones' leases, two
# more ranks crash and are started again. All five must get in. CONTROL=1: the first three crash too.
# Known issue: still in join
# Rare: it depends on the order of the five roll calls, and showed in one run of four.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(7, folder=True, keepers=0, LANDFALL_PEER_TIMEOUT="3s")
ranks = job.start()
for rank in ranks[4:]:
    rank.kill() if CONTROL else rank.stop()
new = [job.rank(number, LANDFALL_RESTARTED=1) for number in (4, 5, 6)]
need(until(lambda: os.path.exists("job/log-3"), 10), "the log has not taken all three")
for number in (2, 3):
    ranks[number].kill()
new += [job.rank(number, LANDFALL_RESTARTED=1) for number in (2, 3)]
if not until(lambda: all("joined" in rank.answers for rank in new), 10):
    bug(f"{sum('joined' not in rank.answers for rank in new)} new processes are still in join after 10 s")
answers = [rank.answers["joined"] for rank in new]
holds("all have joined") if all_ok(answers) else bug(f"their joins gave {answers}")
END
