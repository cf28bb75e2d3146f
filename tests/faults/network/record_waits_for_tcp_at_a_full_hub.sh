#!/usr/bin/env bash
# 63 ranks keep a hub's link full of records and tiles. No link may be called dead, and no record may wait ten times the mean.
# Known issue: a record waited [1-4]\.
# Rare: TCP must lose several packets in a row on one connection
# Heavy: it has 64 ranks, and needs 9 GB of memory
source "$(dirname "$0")/../harness/base.sh"
build hub
steps full_hub <<'END'
outcome = run_hub()
is_late = outcome.longest_wait > max(10 * outcome.mean_wait, 1)
(bug if is_late or outcome.dead_links else holds)(str(outcome))
END
