#!/usr/bin/env bash
# Callbacks must go on while 20,000 tasks that callbacks have spawned wait for later ones. CONTROL=1 has 100 such tasks.
source "$(dirname "$0")/lib.sh"
[ "$CONTROL" = 1 ] && count=100 || count=20000
arena_waits spawned "$count" stack
