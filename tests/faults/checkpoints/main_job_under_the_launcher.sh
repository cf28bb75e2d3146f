#!/usr/bin/env bash
# `landfall run --hosts` replays a seismic graph on 64 hosts. A rank is killed, another is paused, and the launcher is cut off
# with 24 hosts for 20 s. The job must lose no checkpoint and no other rank, and end with the digest of a run on one rank.
# Heavy: 64 hosts, for about two minutes
# shellcheck disable=SC2034  # The harness reads it.
limit=600
source "$(dirname "$0")/../harness/base.sh"
steps main_job <<'END'
make_cluster()
judge([launch(f"landfall run --hosts hosts --min-ranks 1 -- {REPLAY}")], cut_seconds=20)
END
