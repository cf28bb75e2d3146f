#!/usr/bin/env bash
# A model-made test of O11 and running.md#the-exit-status. Rank 1 is killed, its restart joins, and the stage is finished. While
# all scripts do their last step, a cleaner empties the job folder. The job must still succeed. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 1500
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
LANDFALL_STAGE=solve landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &
echo $! >"pid.$SLURM_PROCID"
wait $! || exit
touch "solved.$SLURM_PROCID"
until [ -e go ]; do sleep 0.2; done
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' && kill -s KILL "$(<pid.1)" || exit
within 40 have 2 'solved.*' && sleep 1 || exit
control || find landfall-1.0 -type f -delete
within 20 test -e landfall-1.0/keeper
touch go
wait $!
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
{ [[ -e go ]] && has log 'view [2-9]: 2 ranks' && has log digest; } || broken "the restart did not join"
((status == 0)) || bug "all the work was done, yet the status is $status: $(last log '^landfall: ')"
holds "status 0"
