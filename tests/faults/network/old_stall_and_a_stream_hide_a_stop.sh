#!/usr/bin/env bash
# A model-made test of the 10 s. It is old_stall_hides_a_stop, but rank 0 sends the stopped rank five small records a second.
# Known issue: receives from a failed rank were pending after 10 s
# Heavy: its many jobs need steady timing
SEND=0.5 SENDS=30 exec "$(dirname "$0")/old_stall_hides_a_stop.sh" "$@"
