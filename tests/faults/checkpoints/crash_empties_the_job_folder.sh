#!/usr/bin/env bash
# A model-made test. The keeper's host crashes, and has the job folder on its own ext4. The files that name the job must
# outlive that, and a new keeper must get the log's blank entries back from the ranks. CONTROL: all was flushed by then.
source "$(dirname "$0")/../harness/disks.sh"
build saver
truncate -s 32M disk.image && mkfs.ext4 -q disk.image && mkdir disk after && mount -o loop disk.image disk ||
  broken "cannot make a disk"
mkdir -m 700 disk/job
export LANDFALL_JOB_DIR=$work/disk/job LANDFALL_SIZE=2
landfall keeper disk/job >keeper1.log 2>&1 &
keeper=$!
within 30 test -e disk/job/keeper || broken "the keeper did not start"
touch hold.3
for rank in 0 1; do LANDFALL_RANK=$rank ./saver to=3 hold=hold >"rank$rank.log" 2>&1 & done
expect rank0.log 'waits before 3'
{ kill -KILL "$keeper" && wait "$keeper"; } 2>/dev/null

# Flushing one file commits the journal, and so the names of all. The copy is the disk as a crash leaves it.
touch disk/other && sync disk/other
! control || sync -f disk
cp disk.image after.image && mount -o loop after.image after || broken "cannot mount the copy"
for name in secret token size; do [[ -s after/job/$name ]] || bug "the crash has emptied the file $name"; done
blank=$(find after/job -name 'log-*' -size 0 | wc -l)
rm disk/job/* && cp -a after/job/. disk/job || broken "cannot put the copy in place"
# The kernel may have written some by chance, and other file systems leave zeros.
newest=$(printf '%s\n' disk/job/log-* | sort -V | tail -n 1)
control || { : >disk/job/log-1 && head -c 92 /dev/zero >"$newest"; }

landfall keeper disk/job >keeper2.log 2>&1 &
rm hold.3
within 40 has rank0.log 'saved step 3|failed|gives up'
has rank0.log 'saved step 3' || bug "the keeper says '$(tail -n 1 keeper2.log)', and rank 0 '$(last rank0.log .)'"
for entry in disk/job/log-*; do [[ $(head -c 4 "$entry" | tr -d '\0') == LFLG ]] || bug "$entry is still blank"; done
holds "the crash emptied $blank entries, and the job saved again"
