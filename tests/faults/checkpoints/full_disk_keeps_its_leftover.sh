#!/usr/bin/env bash
# checkpoints#where: after a kill, the next job "removes what was left before it saves". A job is killed at the end of
# its second save. Other output then fills the disk (control: all but 16 KiB). The leftover's room is enough for a save.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
truncate -s 32M disk.image && mkfs.ext4 -q -m 0 disk.image && mkdir shared && mount -o loop disk.image shared ||
  broken "cannot make a disk"
saver=(./saver "folder=$work/shared/run" bytes=4000000 to=10)
touch hold.2
fault 0 stop flush 3
start first.log -n 2 -- "${faulty[@]}" "${saver[@]}" hold=hold
expect first.log 'rank 0: waits before 2'
touch armed && rm hold.2
within 10 test -e armed.fired || broken "the save was not stopped"
sleep 0.5
kill_job "$job"
# With not one block to spare, ext4 refuses some saves, so the leftover is made a little larger.
head -c 256K /dev/zero >>"$(echo shared/run/checkpoint-0-*/part-0)"
head -c 16K /dev/zero >shared/spare && sync -f shared
cat /dev/zero >shared/output 2>/dev/null
sync -f shared
for shot in $(seq 2000); do mkdir "shared/shot-$shot" 2>/dev/null || break; done
control && rm shared/spare && sync -f shared
run second.log -n 2 -- "${saver[@]}"
expect second.log 'restored step 1' 1
has second.log 'saved step 10' && holds "saved step 10"
bug "$(grep -c 'rank 0: save .* failed' second.log) saves failed beside a leftover of $(du -shc shared/run/checkpoint-0-* | tail -n 1 | cut -f 1): $(last second.log failed)"
