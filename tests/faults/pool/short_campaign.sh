#!/usr/bin/env bash
# Busy: eight ranks compute.
# The short form of pool/campaign: each kind of blow once, on 8 hosts and 2 spares, and no limit on the time. SEED picks the schedule.
# shellcheck disable=SC2034  # The harness reads it.
limit=400
source "$(dirname "$0")/../harness/base.sh"
steps campaign <<'END'
os.environ["LANDFALL_SLOW_AFTER"] = "6"
play(Size(hosts=8, spares=2, seconds=36, drains=1, kills=1, most_over_calm=None))
END
