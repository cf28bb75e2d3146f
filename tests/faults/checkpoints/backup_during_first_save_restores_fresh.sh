#!/usr/bin/env bash
# A model-made test of "`restore` refuses a backup that caught only a draft". A slow `tar` begins during the first save, and ends
# after that is confirmed. A job on the backup must resume, or fail. CONTROL: `tar` begins after the save.
source "$(dirname "$0")/../harness/disks.sh"
build saver
export LANDFALL_SIZE=1
touch hold.end && mkdir backup
strace -f -o /dev/null -e trace=rename -e inject=rename:delay_enter=3s:when=1 \
  ./saver folder=run bytes=1000000 to=1 hold=hold >log 2>&1 &
has_seal() { find "$1" -name sealed -size +0 | grep -q .; }
within 30 has_seal run || broken "no draft"
! control || expect log 'saved step 1'
tar -c --sort=name -C run . 2>tar.log | { within 30 has log 'saved step 1' && tar -x -C backup; }
has_seal backup || broken "the backup is not whole"
./saver folder=backup bytes=1000000 >second.log 2>&1
! has second.log 'restored fresh' || bug "the backup has all of the confirmed step 1, but restore gave fresh"
holds "$(restored second.log)"
