#!/usr/bin/env bash
# A model-made test of O11 and running.md#the-exit-status. Rank 1 fails in its last view, just as the job
# folder is swapped for a backup from before the stage. Its restarted script skips the stage. The job must fail. CONTROL: no swap.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -z "$LANDFALL_RESTARTED" ] || exit 0
LANDFALL_STAGE=mesh ./program hello || exit
until [ -e backup.done ]; do sleep 0.1; done
LANDFALL_STAGE=solve KIND=view FAILS=1 DELAY_MS=60000 ./program parts &
echo $! >"pid.$SLURM_PROCID"
wait $! || exit
until [ -e swapped ]; do sleep 0.1; done
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'hello from 0' && within 30 has log 'hello from 1' && sleep 1 || exit
cp -a landfall-1.0 backup && touch backup.done
within 30 have 2 'pid.*' && within 30 test -e part.0 || exit
control || { mv landfall-1.0 away && mv -T backup landfall-1.0; } || exit
kill -s KILL "$(<pid.1)"
touch swapped
wait $!
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
[[ -e part.0 && ! -e part.1 ]] || broken "rank 1 did not fail as planned"
((status != 0)) || bug "status 0, although rank 1 failed and its part is missing"
holds "status $status: $(last log '^landfall: ')"
