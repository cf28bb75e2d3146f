#!/usr/bin/env bash
# A model-made test of an all-gather of floats on one rank and integers on the other, which must fail. CONTROL=1
# reduces them instead.
source "$(dirname "$0")/../harness/stores.sh"
build_test uses
run -n 2 -- ./test gather_other_types
verdict
