#!/usr/bin/env bash
# As deep_line_stalls_records, with a limit that holds on a crowded machine too. A step that walks the whole line costs a record 170 ms.
# Busy: it times records beside a rank that moves tiles as fast as it can
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 3 -- ./test deep_line 50000 1000 60
SHOW=0 verdict
