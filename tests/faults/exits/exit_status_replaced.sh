#!/usr/bin/env bash
# M15: "exit with another status keeps that status". Rank 0 has a static node and a pending record, and
# calls exit(3). CONTROL=1: the node is in a static std::optional that was made before the join.
source "$(dirname "$0")/../harness/processes.sh"
build exits
job 40 2 ./exits status
[ "$(value exiting)" = 1 ] || broken "rank 0 did not get to its exit"
[ $status = 3 ] || bug "exit(3) ended the job with $status"
holds "exit(3) ended the job with 3"
