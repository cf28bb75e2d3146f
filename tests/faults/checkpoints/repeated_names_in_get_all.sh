#!/usr/bin/env bash
# S4, S6. A get_all names a large, a small and an empty block several times each, in a cache that holds
# each once. It has no trigger to leave out.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
run job.log -n 3 -- ./solver gets bytes=$((8 << 20))
(($(grep -c 'got all' job.log) == 2)) && holds "both ranks got all seven blocks"
bug "$(first job.log 'failed|landfall')"
