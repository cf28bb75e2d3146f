#!/usr/bin/env bash
# I17, V14. A spare and `landfall retire` run on a host that reaches every rank, but whose link to the keeper is dead. The rank must
# be retired, and the spare must take it. FOLDER=1 uses a job folder. CONTROL=1: that link works.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder="FOLDER" in os.environ)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
desk = Host()
if not CONTROL:
    partition([*ranks, keeper], [*ranks, desk])
spare = job.rank(3, desk, LANDFALL_SIZE=4, LANDFALL_SPARES=1)
done = job.landfall(desk, "retire", "--ranks", "2", **job.rank_env)
joined = spare.result("joined", 30)
text = f"retire gave {done.returncode} '{done.stderr.strip()}', and the spare's join '{joined}'"
holds(text) if done.returncode == 0 and joined.startswith("ok") else bug(text)
END
