#!/usr/bin/env bash
# A model-made test of K4. Backups of a running job go to one place, and delete nothing there. The first has step 1. The second
# begins after step 2 is confirmed, and gets step 3 whole and sealed under its draft's name. A job on the backup must resume
# from step 3, or fail as it does on that draft alone. CONTROL: the first backup is not made.
source "$(dirname "$0")/../harness/disks.sh"
build saver
export LANDFALL_SIZE=1
touch hold.2 hold.end && mkdir backup
# The fourth rename, which publishes step 3, is slow.
strace -f -o /dev/null -e trace=rename -e inject=rename:delay_enter=3s:when=4 \
  ./saver folder=run bytes=1000000 to=3 hold=hold >log 2>&1 &
expect log 'waits before 2'
control || cp -a run/. backup
rm hold.2
expect log 'begins step 3'
has_sealed_draft() { find "$1" -path '*/checkpoint-0-*' -name sealed -size +0 | grep -q .; }
within 30 has_sealed_draft run || broken "no draft"
tar -c --sort=name -C run . 2>tar.log | { within 30 has log 'saved step 3' && tar -x -C backup; }
has_sealed_draft backup || broken "the backup lacks the draft"
./saver folder=backup bytes=1000000 to=2 >second.log 2>&1
if has second.log 'restored (fresh|step 1)'; then
  bug "the backup had all of the confirmed step 3, but the job $(restored second.log) in silence$(
    has_sealed_draft backup || echo ', and deleted step 3')"
fi
holds "$(restored second.log)"
