#!/usr/bin/env bash
# Three hosts with 12 ranks each. The link between hosts 0 and 1 drops packets of over 1,000 bytes from the start. So ranks there
# answer each other, but no long report or roster crosses. The job must start. In the control, the link is sound.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3)
if not CONTROL: cut(0, 1, what='meta length > 1000 drop')
settings.update(LANDFALL_SIZE='36', LANDFALL_JOB_DIR=os.getcwd() + '/job', LANDFALL_JOIN_TIMEOUT='40')
for number in range(36): Rank(number, number % 3)
if problem := await_joins(50): bug(problem)
judge('the job has started', (0, 1, 4096), (1, 0, 4096))
END
