#!/usr/bin/env bash
# A model-made test. Lowered workers get blocks and call malloc, while ordinary threads (THREADS, 24) fill two cores.
# No load of the job's own may lose a peer. In the control, the workers are not lowered.
# Busy: its threads fill two cores
# Known issue: the slowest send took
# Heavy: it starves two cores for half a minute
source "$(dirname "$0")/../harness/stores.sh"
build_test lowered_getters
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-2:], sep=",")')
run -n 2 -- taskset -c "$cores" ./test "${THREADS:-24}"
verdict
