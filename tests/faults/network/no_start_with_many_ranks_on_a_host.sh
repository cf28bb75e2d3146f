#!/usr/bin/env bash
# Three hosts with 12 ranks each. The link between hosts 0 and 1 is dead from the start, and both reach host 2. The job must start.
# The control has the same dead link, and 4 ranks on each host.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
slots = 4 if CONTROL else setting('SLOTS', 12)
network(3); cut(0, 1)
if problem := try_to_start(3, slots=slots, patience=setting('PATIENCE', 40)): bug(problem)
judge(f'{slots} ranks on each host have joined', (0, slots, 4096), (slots, 0, 4096))
END
