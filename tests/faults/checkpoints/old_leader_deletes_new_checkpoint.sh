#!/usr/bin/env bash
# shellcheck disable=SC2012  # The names are plain.
# K1, K3. Rank 0 of a job is paused as it begins to clear up after step 5. The others go on without it and
# finish. The next job in that folder saves step 2. Then the old rank 0 wakes. Step 2 must still be there.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir -m 700 job shared && touch hold.5
export LANDFALL_PEER_TIMEOUT=2
fault 0 stop clean 28
landfall keeper job >keeper.log 2>&1 &
expect keeper.log LANDFALL_KEEPER
for rank in 0 1 2; do
  LANDFALL_JOB_DIR=$work/job LANDFALL_SIZE=3 LANDFALL_RANK=$rank "${faulty[@]}" \
    ./saver "folder=$work/shared/run" to=6 finish=1 hold=hold >rank$rank.log 2>&1 &
  ranks[rank]=$!
done
expect rank0.log 'waits before 5'
touch armed && rm hold.5
within 20 test -e armed.fired || broken "rank 0 was not paused"
[[ -n $(compgen -G 'shared/run/checkpoint-5-*') ]] || broken "rank 0 was paused before it had saved step 5"
expect rank1.log ': finished' 40
within 20 gone "${ranks[1]}" && within 20 gone "${ranks[2]}" || broken "the first job did not end"
control && { kill -KILL "${ranks[0]}"; wait "${ranks[0]}"; } 2>/dev/null

run second.log -n 2 -- ./saver "folder=$work/shared/run" to=2
if ! has second.log 'saved step 2'; then
  ! control && has second.log 'failed: bad_checkpoint' && holds "$(first second.log failed)"
  broken "the second job saved nothing"
fi
control || kill -CONT "${ranks[0]}"
within 20 gone "${ranks[0]}"
run third.log -n 2 -- ./saver "folder=$work/shared/run"
[[ $(restored third.log) == 'restored step 2' ]] && holds "restored step 2"
bug "step 2 was confirmed; after the retired rank woke, the folder has $(ls shared/run | wc -l) entries and the job $(restored third.log)"
