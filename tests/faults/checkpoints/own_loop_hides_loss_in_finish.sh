#!/usr/bin/env bash
# A model-made test. Each rank runs in a loop of the user's that restarts it, and rank 0 is killed as `finish` begins to clear the
# folder. That loop sees only the last process, which must not give 0: the lost one may have had results to write after `finish`.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared && mkdir -m 700 job && touch hold.finish
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_SIZE=3
landfall keeper job --await-restarts 20 >keeper.log 2>&1 &
expect keeper.log LANDFALL_KEEPER
fault 0 kill clean 9
program=("${faulty[@]}" ./saver "folder=$work/shared/run" to=3 finish=1 hold=hold)
loops=()
for rank in 0 1 2; do
  (export LANDFALL_RANK=$rank; "${program[@]}" || LANDFALL_RESTARTED=1 "${program[@]}") >>log 2>&1 &
  loops+=($!)
done
expect log 'rank 0: waits before finish'
control || touch armed
rm hold.finish
for loop in "${loops[@]}"; do within 40 gone "$loop" || bug "a rank did not end: $(tail -n 1 log)"; done
control || [[ -e armed.fired ]] || broken "rank 0 was not killed"
wait "${loops[0]}" && ! control && bug "rank 0 never got through finish, yet its loop gave 0"
wait "${loops[1]}" && wait "${loops[2]}" || bug "the other ranks failed: $(last log 'gives up')"
[[ -z $(ls shared/run) ]] || bug "the folder was not cleared"
holds "$(last log 'rank 0: (gives up|finished)|: gives up')"
