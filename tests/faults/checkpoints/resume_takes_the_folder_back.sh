#!/usr/bin/env bash
# A model-made test. Run B takes over the folder of run A, which has --restart. A then loses all its ranks, after its first save or
# before it. Its resume must not save there, and B must go on. In the control there is no B, and A must go on.
source "$(dirname "$0")/../harness/disks.sh"
build saver
for next in 3 1; do
  touch "a$next.$next" "b$next.$((next + 2))"
  start a.log -n 3 --restart --max-restarts 2 -- ./saver "folder=saves$next" to=9 "hold=a$next"
  first=$job
  expect a.log "waits before $next"
  if ! control; then
    start b.log -n 2 -- ./saver "folder=saves$next" parts=3 to=9 "hold=b$next"
    expect b.log "waits before $((next + 2))"
  fi
  sed -n 's/.*has pid //p' a.log | xargs kill -s KILL
  rm "a$next.$next"
  wait $first
  has a.log 'resuming from' || broken "A did not resume"
  control && { has a.log 'saved step 9' && continue; bug "alone, A $(last a.log failed)"; }
  has a.log 'saved step 9' && bug "B saved step $((next + 1)), and then A's resume $(restored a.log) and saved there"
  has a.log 'another run has taken over' || bug "A did not name the cause: $(last a.log failed)"
  rm "b$next.$((next + 2))"
  wait $job && has b.log 'saved step 9' || bug "B $(last b.log failed)"
done
holds "one run kept the folder"
