#!/usr/bin/env bash
# The launcher is a container's first process, and its process group gets one SIGINT, as from a shell's `kill -INT %1`. The rank needs a
# second to save, and must have the 10 s that a first signal allows. CONTROL: the launcher is no first process.
source "$(dirname "$0")/../harness/hosts.sh"
cat >rank <<'END'
trap 'sleep 3; echo saved; exit 7' INT
echo ready
while :; do sleep 0.05; done
END
first=(unshare --pid --fork --mount-proc)
control && first=()
set -m
for try in 1 2 3 4 5; do
  "${first[@]}" landfall run -n 1 -- sh rank >"$try.log" 2>&1 &
  expect "$try.log" ready
  kill -s INT -- "-$!"
  wait $!
  code=$?
  has "$try.log" saved || bug "one SIGINT counted as two in try $try, and the job gave $code: $(last "$try.log" '^landfall:')"
done
holds "the rank saved each time"
