#!/usr/bin/env bash
# A model-made test of "a run never saves over what it could not read". A job restores its parts one at a time. The first is
# away for a moment (control: it is there), and the last is read. The job must not replace the checkpoint.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver folder=shared parts=4 to=3
has first.log 'saved step 3' || broken "the first job failed"
part=$(echo shared/checkpoint-3-*/part-0)
before=$(contents shared)
control || mv "$part" away
touch hold.4
start second.log -n 2 -- ./saver folder=shared parts=4 singly=1 to=4 finish=1 hold=hold
expect second.log 'waits before 4'
control || mv away "$part"
rm hold.4
within 30 gone "$job" || broken "the job did not end"
if control; then
  has second.log 'saved step 4' && has second.log ': finished' && holds "a job that has read each part saves"
  bug "a job that has read each part is refused: $(first second.log failed)"
fi
has second.log 'part 0 failed' || broken "the part was read"
[[ $(contents shared) == "$before" ]] && holds "$(first second.log 'save 4 failed')"
bug "part 0 was never read, yet the job $(last second.log 'saved step'), and step 3 is gone"
