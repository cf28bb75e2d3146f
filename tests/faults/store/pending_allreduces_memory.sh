#!/usr/bin/env bash
# 16 ranks have 50,000 allreduces of 8 bytes pending. No rank may take over 240 MiB. The control has 5,000.
# Busy: 16 ranks each work through 50,000 allreduces
source "$(dirname "$0")/../harness/stores.sh"
build_test groups
run -n 16 -- ./test many_allreduces $((CONTROL ? 5000 : 50000))
verdict
