#!/usr/bin/env bash
# The second form of two_late_keepers_split_the_job.sh.
RESTART=1 exec "$(dirname "$0")/two_late_keepers_split_the_job.sh" "$@"
