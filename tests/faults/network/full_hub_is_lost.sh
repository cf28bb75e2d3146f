#!/usr/bin/env bash
# 63 ranks keep a hub's link full of records and tiles. No transfer may fail, and no record may wait over 10 s.
# Heavy: it has 64 ranks, and needs 9 GB of memory
source "$(dirname "$0")/../harness/base.sh"
build hub
steps full_hub <<'END'
outcome = run_hub()
(bug if outcome.longest_wait > 10 else holds)(str(outcome))
END
