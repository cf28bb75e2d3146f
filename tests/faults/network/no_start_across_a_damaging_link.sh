#!/usr/bin/env bash
# Three hosts. The link between ranks 0 and 1 damages every packet with data from the start, and both reach rank 2. The job must start.
# In the control, the link drops every packet instead.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3); cut(0, 1, what='tcp doff 8 meta length > 100 @th,400,32 set 77' if not CONTROL else 'drop')
if problem := try_to_start(3, patience=25): bug(problem)
judge('the job has started', (0, 1, 4096), (1, 0, 4096))
END
