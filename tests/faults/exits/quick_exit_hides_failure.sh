#!/usr/bin/env bash
# promises#1, #5: what send_copy accepts is delivered or reported. Only _exit is excepted.
# Rank 0 calls quick_exit(0) with a record that nobody receives. CONTROL=1: it calls exit(0).
source "$(dirname "$0")/../harness/processes.sh"
build exits
job 50 2 ./exits quick
[ "$(value exiting)" = 1 ] || broken "rank 0 did not get to its exit"
[ $status = 79 ] || bug "the record was never delivered, and the job ended with $status"
holds "the job ended with $status"
