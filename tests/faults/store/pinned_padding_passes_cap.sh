#!/usr/bin/env bash
# S5: a model-made test of a cache that is full of pinned blocks of 8,200 bytes. CONTROL=1: they have 12,288.
source "$(dirname "$0")/../harness/stores.sh"
build ../exits/last_steps
run -n 2 -- ./last_steps pinned_cache
verdict
