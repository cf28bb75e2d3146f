#!/usr/bin/env bash
# A model-made test of a get of priority 1000 that is posted before its publish, beside a stream of
# gets of priority 1. CONTROL=1: it is posted after the publish.
source "$(dirname "$0")/../store/lib.sh"
build_test lines
run -n 2 --link 200mbit -- ./test early_get
verdict
