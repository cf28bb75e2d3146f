#!/usr/bin/env bash
# A model-made test of "status 0 means that the work was done". Rank 1 is killed between the final commit and writing its part,
# with each option for recovery. The job must fail, and the other ranks must still write theirs. CONTROL: nothing is killed.
source "$(dirname "$0")/../harness/hosts.sh"
build program
export KIND=final FAILS=1 SIGNAL=9 OTHERS_MS=300
control && FAILS=-1
judge() {
  ((status != 124)) && [[ -e part.0 ]] || broken "$1, rank 0 never wrote its part"
  [[ $status != 0 || -e part.1 ]] || bug "$1, rank 1 never wrote its part, yet the status is 0"
  rm -f part.*
}
for options in '' --restart '--min-ranks 2' '--restart --stage solve' '--min-ranks 2 --stage solve'; do
  read -ra words <<<"$options"
  run log -n 3 "${words[@]}" -- ./program parts
  status=$?
  judge "with '$options'"
done

# Any other launcher takes the status of a rank's last process for the rank's.
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_SIZE=2 LANDFALL_STAGE=solve
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
expect keeper.log LANDFALL_KEEPER
LANDFALL_RANK=0 ./program parts >log 2>&1 &
other=$!
LANDFALL_RANK=1 ./program parts >>log 2>&1 || LANDFALL_RANK=1 LANDFALL_RESTARTED=1 timeout 60 ./program parts >>log 2>&1
status=$?
wait $other
judge "restarted by hand"
holds "no job with a missing part gave 0"
