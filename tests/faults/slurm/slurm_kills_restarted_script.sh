#!/usr/bin/env bash
# A model-made test of I12 and O11. Rank 0 is killed, and its restarted script comes to the stage after the final commit. It goes
# on to store the results, which takes 20 s, and must be left to do so, as under `landfall run`. CONTROL: nothing is killed.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -z "$LANDFALL_RESTARTED" ] || until [ -e solved ]; do sleep 0.2; done
LANDFALL_STAGE=solve landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &
echo $! >"pid.$SLURM_PROCID"
wait $! || exit
touch solved
[ "$SLURM_PROCID" != 0 ] || { echo storing; sleep 20; echo stored; }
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
