#!/usr/bin/env bash
# A model-made test: a sum with a function and an AtOnce callback must fail within 10 s of a stop, while the only worker is in
# a long task. With CONTROL=1 the stopped rank has not posted.
# Known issue: the error came after
source "$(dirname "$0")/../harness/stores.sh"
build_test corners
run -n 2 -- ./test late_failure
verdict
