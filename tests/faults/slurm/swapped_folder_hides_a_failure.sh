#!/usr/bin/env bash
# A model-made test of O11 and running.md#the-exit-status. Rank 1 fails in a view, and its restarted script skips the stage, so the
# job never makes up for that. The job folder is then swapped for a backup. The job must still fail. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -n "$LANDFALL_RESTARTED" ] || LANDFALL_STAGE=solve KIND=view FAILS=1 DELAY_MS=2000 ./program parts || exit
echo solved
[ "$SLURM_PROCID" != 0 ] || until [ -e stored ]; do sleep 0.2; done
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 test -e part.0 || exit
cp -a landfall-1.0 backup
within 30 has log '0: solved' && within 30 has log '1: solved' && sleep 1 || exit
control || { mv landfall-1.0 old && mv -T backup landfall-1.0; } || exit
touch stored
wait $!
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
[[ -e stored && ! -e part.1 ]] || broken "rank 1 did not fail as planned"
((status != 0)) || bug "status 0, although rank 1 failed and its part is missing"
holds "status $status: $(last log '^landfall: ')"
