#!/usr/bin/env bash
# A rank has 200,000 gets waiting for a healthy owner, and gets a block of another owner's every millisecond. That owner is killed.
# Its gets must fail within 10 s. The control has no older gets.
# Busy: a rank moves tiles as fast as it can
source "$(dirname "$0")/../harness/stores.sh"
build_test stores; hosts 3
LEAD=1 job 3 r steady_gets $((CONTROL ? 0 : 200000)) 1000
verdict
