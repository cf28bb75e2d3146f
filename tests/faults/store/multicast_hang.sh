#!/usr/bin/env bash
# Rank 0 multicasts tiles of 1 MiB to 31 others, two ranks to a host, with no fault. Each must end. The control has one rank to a host.
# Busy: 32 ranks move tiles as fast as they can
source "$(dirname "$0")/../harness/stores.sh"
build_test groups; hosts 32
job 32 "r / $((CONTROL ? 1 : 2))" multicast_rounds "${BYTES:-1048576}" "${SPAN:-20}"
verdict
