#!/usr/bin/env bash
# The launcher's standard error is on a full disk. What the ranks print there is lost, so the job must
# fail, as it does for standard output. CONTROL: the disk has room.
source "$(dirname "$0")/../harness/hosts.sh"
errors=/dev/full
[[ -z $control ]] || errors=errors.txt
timeout 30 landfall run -n 2 -- sh -c 'echo "a warning" >&2; touch ran.$LANDFALL_RANK' 2>$errors
code=$?
have 2 'ran.*' || broken "the ranks did not run"
if [[ -n $control ]]; then
  ((code == 0 && $(grep -c 'a warning' errors.txt) == 2)) || broken "the control ended with $code"
  holds "both lines are there, and the job exits with 0"
fi
((code != 0)) || bug "the ranks' standard error was lost, and the job exits with 0"
holds "the job exits with $code"
