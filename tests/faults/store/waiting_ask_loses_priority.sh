#!/usr/bin/env bash
# A model-made test of a get of priority 1000 that is posted before its publish, beside 40,000 gets
# of priority 0. CONTROL=1: it is posted after the publish.
source "$(dirname "$0")/../harness/stores.sh"
build_test waiting_asks
run -n 2 --link 100mbit -- ./test early_get
verdict
