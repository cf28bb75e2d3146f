#!/usr/bin/env bash
# I17, V14. `landfall abort` runs on a host that reaches every rank, but whose link to the keeper is dead. The job must end.
# CONTROL=1: that link works.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
desk = Host()
if not CONTROL:
    partition([*ranks, keeper], [*ranks, desk])
done = job.landfall(desk, "abort", "--code", "7", **job.rank_env)
ended = until(lambda: all(rank.status() == 7 for rank in ranks), 5)
text = f"abort gave {done.returncode} '{done.stderr.strip()}', and the ranks {[rank.status() for rank in ranks]}"
holds(text) if ended and done.returncode == 0 else bug(text)
END
