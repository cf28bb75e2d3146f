#!/usr/bin/env bash
# As cleaner_hides_a_failure.sh, but both tasks end after the cleaner has come, so no mark of a success is missing.
BOTH_WAIT=1 exec "$(dirname "$0")/cleaner_hides_a_failure.sh" "$@"
