#!/usr/bin/env bash
# A model-made test of O11 and running.md#the-exit-status. After the final commit, a cleaner empties the job folder. Rank 1's
# script then fails by itself, which no restart may hide. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -z "$LANDFALL_RESTARTED" ] || exit 0
LANDFALL_STAGE=solve KIND=final ./program parts || exit
touch "solved.$SLURM_PROCID"
until [ -e go ]; do sleep 0.2; done
[ "$SLURM_PROCID" = 0 ] || { echo cannot store my results; exit 3; }
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 have 2 'solved.*' && sleep 1 || exit
control || find landfall-1.0 -type f -delete
touch go
wait $!
END
export -f within have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log 'cannot store' || broken "rank 1 did not fail as planned"
((status != 0)) || bug "status 0, although rank 1 failed by itself after the final commit"
holds "status $status"
