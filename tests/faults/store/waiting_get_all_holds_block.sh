#!/usr/bin/env bash
# A get_all names one of the rank's own blocks, and a key that is not published yet. The own block is withdrawn, so `released` must run,
# and the get must wait for the key's next block. The control posts the get_all after the withdraw.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 2 -- ./test waiting_get_all
verdict
