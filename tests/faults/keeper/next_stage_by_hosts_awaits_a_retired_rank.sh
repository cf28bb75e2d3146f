#!/usr/bin/env bash
# The second form of next_stage_awaits_a_retired_rank.sh.
HOSTS=1 exec "$(dirname "$0")/next_stage_awaits_a_retired_rank.sh" "$@"
