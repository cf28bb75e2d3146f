#!/usr/bin/env bash
# K1, K5. At step 2 no member has a block to save, which works in memory. With a folder that save may succeed or be
# refused, but the saves after it must work.
source "$(dirname "$0")/../harness/disks.sh"
build saver
control && empty=0 || empty=2
run first.log -n 2 -- ./saver "folder=$work/run" to=10 empty="$empty"
expect first.log 'saved step 1' 1
run second.log -n 2 -- ./saver "folder=$work/run"
[[ $(restored second.log) == 'restored step 10' ]] && holds "saved and restored step 10"
bug "$(grep -c 'rank 0: save .* failed' first.log) saves in a row failed on a healthy disk, and the next job $(restored second.log): $(last first.log failed)"
