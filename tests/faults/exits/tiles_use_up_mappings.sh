#!/usr/bin/env bash
# B7: 50,000 transfers in flight. Each tile of 4 MiB splits the mapping that its buffer lies in.
# It is scaled down to 4,000 tiles and 5,000 spare mappings; FULL=1 takes 50,000 tiles, all of
# vm.max_map_count and some minutes. CONTROL=1: the tiles are one page smaller.
source "$(dirname "$0")/../harness/processes.sh"
build limits
count=4000 spare=5000 limit=110
[ "${FULL:-0}" = 1 ] && count=50000 spare=2000000 limit=560
job $limit 2 ./limits tiles $count $spare
[ $status = 2 ] && broken "no room for the arena, or vm.max_map_count is very large"
[ -n "$(value tiles)" ] || { tail -n 5 log; bug "rank 1 ended with status $status before its report"; }
seen="$(value tiles) of $count tiles came; mappings went from $(value before) to $(value after) of $(value limit)"
[ "$(value new_thread)" = 1 ] || bug "$seen, and the program can start no thread"
[ "$(value tiles)" = $count ] && [ $(($(value limit) - $(value after))) -gt 100 ] || bug "$seen"
holds "$seen"
