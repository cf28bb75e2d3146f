#!/usr/bin/env bash
# In each of 8 views a rank makes a store, fills its cache of 128 MiB, keeps one Pinned of 4 KiB, and destroys the store.
# The caches must be given back. The control keeps no Pinned.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 2 --min-ranks 1 -- ./test old_caches $((!CONTROL))
verdict
