#!/usr/bin/env bash
# As slurm/slurm_kills_restarted_script.sh, but the restarted script also misses a second stage. CONTROL: nothing is killed.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1500
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -z "$LANDFALL_RESTARTED" ] || until [ -e solved ]; do sleep 0.2; done
for stage in one two; do
  [ $stage = one ] || export LANDFALL_JOIN_TIMEOUT=15
  LANDFALL_STAGE=$stage landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &
  echo $! >"pid.$SLURM_PROCID"
  wait $! || exit
done
touch solved
[ "$SLURM_PROCID" != 0 ] || { echo storing; sleep 22; echo stored; }
END
chmod +x script
cat >operate <<'END'
RESTARTS=3 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' || exit
control || kill -s KILL "$(<pid.0)"
wait $!
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log storing || broken "the script never came to its last step"
{ ((status == 0)) && has log stored; } || bug "the job gave $status, with no results: $(last log '^landfall: ')"
holds "the results are stored"
