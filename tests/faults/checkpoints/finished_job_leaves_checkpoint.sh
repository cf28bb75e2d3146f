#!/usr/bin/env bash
# K6. Rank 0 is killed in `finish`, as it begins to clear the folder. If the job then counts as finished, the next job
# in that folder must start afresh. The status must not be 0, since rank 0 may have had results to write after `finish`.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared && touch hold.finish
fault 0 kill clean 9
start first.log -n 3 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3 finish=1 hold=hold
expect first.log 'rank 0: waits before finish'
control || touch armed
rm hold.finish
within 40 gone $job || broken "the job did not end"
wait $job
status=$?
control || [[ -e armed.fired ]] || broken "rank 0 was not killed"
expect first.log 'finished' 1
control || expect first.log 'restored finished' 1
control && expected=0 || expected=137
((status == expected)) || bug "the job gave $status, and not $expected"
run second.log -n 3 -- ./saver "folder=$work/shared/run"
[[ $(restored second.log) == 'restored fresh' ]] && holds "the next job started afresh"
bug "the job ended after '$(last first.log finished)', but the next one $(restored second.log)"
