#!/usr/bin/env bash
# A model-made test of replacing.md, "the command refuses any number but the log's". A refused command must end no rank.
# CONTROL=1: the command is not run.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
if not CONTROL:
    done = job.landfall(keeper.host, "retire", "--ranks", "2", "--dead", "--last-commit", "5")
    need(done.returncode != 0, "the command was not refused")
if (view := together(ranks, "view")[2]).startswith("replaced"):
    bug("the command was refused, but rank 2 was retired")
holds(f"rank 2 got {view}")
END
