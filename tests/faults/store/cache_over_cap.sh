#!/usr/bin/env bash
# Blocks of 8,200 bytes pass through a cache of 256 MiB. The rank may grow by that and an eighth. The control's blocks have 65,536 bytes.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 2 -- ./test cache_size $((CONTROL ? 65536 : 8200))
verdict
