#!/usr/bin/env bash
# A model-made test of a drain in a fresh view, which a collective of the last view must not fail. CONTROL=1 has a send
# there instead.
source "$(dirname "$0")/../harness/stores.sh"
build_test next_view_drain
run -n 2 -- ./test
verdict
