#!/usr/bin/env bash
# A model-made test of V14 and K4. Under mpirun, with `landfall keeper`, jobs resume from a backup that lacks its seal. Each must
# say why it ends. CONTROL: under `landfall run`.
source "$(dirname "$0")/../harness/graphs.sh"
ranks=${RANKS:-4} jobs=${JOBS:-20} silent=0
chain graph.csv "$ranks" 3000
replay=(landfall replay graph.csv --workers 1 --checkpoint-dir saved)
start log -n "$ranks" -- "${replay[@]}" --checkpoint-every 0.5
expect log 'saved [0-9]'
kill "$job" && wait "$job"
echo damage | tee saved/checkpoint-[1-9]*/sealed >/dev/null
for ((each = 0; each < jobs; ++each)); do
  if control; then
    run log -n "$ranks" -- "${replay[@]}"
  else
    mkdir -m 700 "job$each"
    landfall keeper "job$each" >/dev/null 2>keeper.log &
    within 1 test -e "job$each/keeper"
    LANDFALL_JOB_DIR=$PWD/job$each timeout 30 mpirun --allow-run-as-root --oversubscribe --bind-to none -n "$ranks" "${replay[@]}" >log 2>&1
  fi
  status=$?
  ((status == 1)) || broken "the job gave $status"
  has log sealed || within 5 has keeper.log sealed || ((++silent))
  control || kill $!
done
((silent == 0)) || bug "$silent of $jobs jobs ended with no word of the cause"
holds "all $jobs jobs named the file"
