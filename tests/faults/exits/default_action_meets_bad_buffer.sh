#!/usr/bin/env bash
# T7: a read-only buffer fails both ends with invalid_argument, while another thread keeps setting
# SIGSEGV to its default action. CONTROL=1: no thread does.
# Known issue: crashed
# Rare: that thread must run between Landfall's look at the handler and its write.
source "$(dirname "$0")/../harness/processes.sh"
build handlers
for _ in {1..10}; do
  job 40 2 ./handlers default
  [ "$(value joined)" = 1 ] || broken "the job did not start"
  [ "$status" != 139 ] || bug "the rank crashed"
  [ "$(value receive)" = invalid_argument ] || bug "the receive gave '$(value receive)'"
done
holds "every receive failed with invalid_argument"
