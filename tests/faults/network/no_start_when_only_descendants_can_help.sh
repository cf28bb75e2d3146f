#!/usr/bin/env bash
# Rank 0 has a host to itself, whose link to the host of its 16 children is dead. The one rank on a third host is below them in the
# tree, and must pass their reports up and the roster down. In the control, the link is sound.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3)
if not CONTROL: cut(0, 1)
settings.update(LANDFALL_SIZE='18', LANDFALL_JOB_DIR=os.getcwd() + '/job', LANDFALL_JOIN_TIMEOUT='40')
for number, host in enumerate([0] + [1] * 16 + [2]): Rank(number, host)
if problem := await_joins(50): bug(problem)
judge('the job has started', (0, 1, 4096), (1, 0, 4096))
END
