#!/usr/bin/env bash
# A service manager sends SIGTERM to every process of a job, and `timeout` passes one on twice. Many programs take a second one as the
# order to stop without saving, so each rank must get one. CONTROL: only the launcher gets it, once.
source "$(dirname "$0")/../harness/hosts.sh"
family_of() { echo "$1" && for child in $(pgrep -P "$1"); do family_of "$child"; done; }
twice() { echo "$1" "$1"; }
mkfifo silence
# expect_one TARGETS OPTION...
expect_one() {
  rm -f log
  start log -n 2 "${@:2}" -- python3 "$here/count_sigterms.py"
  expect log '0. up' && expect log '1. up'
  mapfile -t targets < <(if control; then echo "$job"; else "$1" "$job"; fi | xargs -n 1)
  # One sweep must take under a quarter of a second, however many shells stand in for ssh. So it starts no process.
  pause=$(printf 0.%06d $((50000 / ${#targets[@]})))
  for pid in "${targets[@]}"; do kill -s TERM "$pid" && read -rt "$pause" <>silence; done 2>/dev/null
  wait "$job"
  (($(grep -c 'got 1$' log) == 2)) || bug "with $*, the ranks $(grep -o 'got.*' log | xargs)"
}
expect_one family_of
expect_one twice
make_hosts 2 && seq -f 198.18.5.%g 2 >hosts
expect_one family_of --hosts hosts --remote-start "$here/fake-ssh"
holds "each rank got one"
