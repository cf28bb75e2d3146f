#!/usr/bin/env bash
# Rank 0 is killed, and its restarted script is stopped for 4 s. Once the others have finished, it stores the results for 22 s,
# beside a child that it keeps stopped, and must be left to do so. CONTROL: nothing is stopped.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1500
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
echo $$ >"pid.$SLURM_PROCID"
[ -z "$LANDFALL_RESTARTED" ] || [ "$CONTROL" != 0 ] || kill -s STOP $$
[ -n "$LANDFALL_RESTARTED" ] || LANDFALL_STAGE=solve exec landfall replay graph.csv --workers 1 --checkpoint-every 0.1
until [ -e solved ]; do sleep 0.2; done
sleep 60 &
[ "$CONTROL" != 0 ] || kill -s STOP $!
echo storing; sleep 22; echo stored
kill -s KILL $!
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' || exit
kill -s KILL "$(<pid.0)"
is_stopped() { has "/proc/$(<pid.0)/status" '^State:.T'; }
control || { within 60 is_stopped && sleep 4 && kill -s CONT "$(<pid.0)"; } || exit
within 60 have_ended 1 2 || exit
touch solved
wait $!
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log storing || broken "the script never came to its last step"
{ ((status == 0)) && has log stored; } || bug "the job gave $status, with no results: $(last log '^landfall: ')"
holds "the results are stored"
