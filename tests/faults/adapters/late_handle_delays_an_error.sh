#!/usr/bin/env bash
# F1: a model-made test of a StarPU send whose peer dies while a task has its handle for 12 s.
# With CONTROL=1 the task ends at once.
# Known issue: the error came late
source "$(dirname "$0")/../harness/runtimes.sh"
# shellcheck disable=SC2046  # The flags are split on purpose.
build late_handle $(pkg-config --cflags --libs starpu-1.3)
# shellcheck disable=SC2016  # Ranks that calibrate in one folder can spoil StarPU's files.
job 60 -n 2 -- sh -c 'STARPU_HOME=$STARPU_HOME/$LANDFALL_RANK exec ./late_handle'
has log send=peer_lost || broken "no result"
has log saved=42 || bug "the callback saved a block that was not computed yet: $(first log send=)"
has log 'after=[0-9]\.' || bug "the error came late: $(first log send=)"
holds "the error came in time, with the block computed"
