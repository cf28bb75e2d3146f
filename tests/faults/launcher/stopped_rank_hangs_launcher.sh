#!/usr/bin/env bash
# Under plain `landfall run`, rank 1 of a program with views is stopped for good. The keeper retires it, and
# the others finish and exit. The launcher must then end, with any status. CONTROL: --min-ranks 2.
source "$(dirname "$0")/../harness/hosts.sh"
build program
STEPS=40 landfall run -n 3 ${control:+--min-ranks 2} -- ./program commits >out 2>&1 &
launcher=$!
within 20 grep -q '\[1\] view 1 of 3' out || broken "the job did not start"
kill -s STOP "$(<joined.1)"
has_ended() { ! kill -0 "$launcher"; }
if ! within 55 has_ended; then
  cat out
  grep -q 'view 2 of 2' out && have 2 'part.*' || broken "the others did not finish"
  bug "55 s after the stop, the others have finished, and the launcher has said nothing and still waits for the retired rank"
fi
wait $launcher
holds "the launcher exits with $?"
