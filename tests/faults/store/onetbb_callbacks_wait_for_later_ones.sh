#!/usr/bin/env bash
# A1: a model-made test of callbacks that wait for later ones, on both threads. CONTROL=1: on one.
source "$(dirname "$0")/../harness/stores.sh"
build arena_io -ltbb
run -n 1 -- ./arena_io waits
verdict
