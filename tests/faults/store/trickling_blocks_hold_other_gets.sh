#!/usr/bin/env bash
# T7: a model-made test of a get of an ordinary block, after gets of 400 whose pages come one block at a time.
# CONTROL=1: none of those comes for 12 s.
source "$(dirname "$0")/../harness/stores.sh"
build fetch_line
run -n 2 -- ./fetch_line trickle
verdict
