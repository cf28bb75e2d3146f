#!/usr/bin/env bash
# Two ranks get a published block whose pages take 20 s to come, as from a slow file server. A multicast from ordinary memory, on another
# channel, must not wait for it. In the control only one rank gets the slow block. It needs root, for userfaultfd.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores; hosts 3
job 3 r slow_page
verdict
