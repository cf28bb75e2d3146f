#!/usr/bin/env bash
# A model-made test. Both ranks of a job with --restart are killed once `finish` has deleted the checkpoint, and before the final
# commit. A resume would find the folder empty, and do all the work again. Once its ranks have joined, a job never starts afresh.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared && touch hold.finish
fault 0 slow flush 1500
start log -n 2 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3 finish=1 hold=hold
expect log 'rank 0: waits before finish'
touch armed
rm hold.finish
is_cleared() { [[ -z $(find shared/run -name 'checkpoint-[1-9]*') ]]; }
within 30 is_cleared || broken "the checkpoint was not deleted"
has log ': finished' && broken "the job has finished too soon"
control || kill -s KILL "$(pid_of log 0)" "$(pid_of log 1)"
rm armed
wait $job
status=$?
(($(grep -c 'rank 0: restored fresh' log) == 1)) || bug "the job started afresh"
control || ((status != 0)) || bug "the job gave 0"
holds "the job gave $status"
