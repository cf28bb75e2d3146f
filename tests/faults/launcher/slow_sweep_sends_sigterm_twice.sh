#!/usr/bin/env bash
# A model-made test. A service manager sends SIGTERM to the launcher, and reaches the ranks only 0.6 s later. Each must get one.
# CONTROL: it leaves the ranks out.
# Known issue: the ranks got
source "$(dirname "$0")/../harness/hosts.sh"
start log -n 2 -- python3 "$here/count_sigterms.py"
expect log '0. up' && expect log '1. up'
mapfile -t ranks < <(pgrep -f '^python3 .*count_sigterms')
kill -s TERM "$job"
sleep 0.6
control || kill -s TERM "${ranks[@]}"
wait "$job"
(($(grep -c 'got 1$' log) == 2)) || bug "the ranks $(grep -o 'got.*' log | xargs)"
holds "each rank got one"
