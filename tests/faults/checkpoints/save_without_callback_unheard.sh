#!/usr/bin/env bash
# K5; promises#misuse ("where a callback is needed, the call is refused"). A save that has no callback
# fails, since its folder is read-only. Something must say so. CONTROL=1: it has a callback.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
mkdir shared && mount -t tmpfs -o ro disk shared || broken "cannot mount"
callback=0; control && callback=1
run job.log -n 2 -- ./solver unheard folder="$work"/shared/run callback=$callback; status=$?
has job.log 'view 1' || broken "the job did not start"
sign='Read-only|callback'
has job.log "$sign" && holds "$(first job.log "$sign" | cut -c-150)"
bug "nothing was saved, but the drain succeeded, nothing was logged, and the job ended with $status"
