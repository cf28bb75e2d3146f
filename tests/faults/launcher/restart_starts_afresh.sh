#!/usr/bin/env bash
# shellcheck disable=SC2046  # Lists of words are split on purpose.
# With --restart, rank 1 is stopped. The other two lose it and exit with 1, 0.3 s apart, and the launcher
# then kills rank 1. No rank is left, so the job must fail and not begin again.
# CONTROL: all three are killed together.
source "$(dirname "$0")/../harness/hosts.sh"
build program
STEPS=100 STAGGER_MS=${STAGGER_MS:-150} timeout 100 landfall run -n 3 --restart -- ./program steps >out 2>&1 &
launcher=$!
began() { (($(grep -c 'step 0 is done' out) == 3)); }
within 20 began || broken "the job did not start: $(tail -n 1 out)"
if [[ -z $control ]]; then
  kill -s STOP "$(<joined.1)"
else
  kill -s STOP $(cat joined.*) && kill -s KILL $(cat joined.*)
fi
wait $launcher
code=$?
grep -E '^landfall:|step 0' out
grep -q 'restarting it' out || broken "nothing was restarted"
((code != 124)) || bug "the job did not end"
firsts=$(grep -c 'step 0 is done' out)
((firsts == 3 && code != 0)) || bug "3 ranks did step 0 $firsts times, and the job exits with $code"
holds "the job did not begin again, and exits with $code"
