#!/usr/bin/env bash
# A model-made test of running.md#slurm. Rank 0 is killed in the first stage, and its restarted script misses the second. While it
# stores the results, its task's `landfall judge stops` is killed. The script must be left to finish. CONTROL: that process lives.
# Known issue: the job gave 137
# Heavy: it takes a minute
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 500
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
echo $PPID >"shell.$SLURM_PROCID"
if [ -n "$LANDFALL_RESTARTED" ]; then
  touch restarted
  until [ -e solved ]; do sleep 0.2; done
  echo storing
  sleep 24
  echo stored
  exit
fi
for stage in one two; do
  [ $stage = one ] || export LANDFALL_JOIN_TIMEOUT=15
  LANDFALL_STAGE=$stage landfall replay graph.csv --workers 1 --checkpoint-every 0.1 >>"$stage.log" 2>&1 &
  echo $! >"pid.$SLURM_PROCID"
  wait $! || exit
done
END
chmod +x script
cat >operate <<'END'
RESTARTS=2 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
job=$!
within 30 has one.log 'saved [0-9]' && kill -s KILL "$(<pid.0)" || exit
within 90 have 2 'landfall-1.0/succeeded-*' || exit
touch solved
within 5 has log storing
sleep 1
control || kill -s KILL "$(pgrep -P "$(<shell.0)" -x landfall)"
wait $job
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log storing || broken "the script never came to its last step"
{ ((status == 0)) && has log stored; } || bug "the job gave $status: $(last log 'stored') $(last log '^landfall: ')"
holds "the results are stored"
