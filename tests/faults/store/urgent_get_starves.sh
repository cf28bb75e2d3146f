#!/usr/bin/env bash
# A rank has 50,000 gets of 4 KiB pending at priority 0, over a link of 100 Mbit/s. A get of priority 1000 from the same owner must pass
# them. The control keeps the link as busy, with 256 pending at a time.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 2 --link 100mbit -- ./test urgent_get 50000 4096
SHOW=0 verdict
