#!/usr/bin/env bash
# A model-made test of O11 and "a running keeper puts back what its folder loses". Between two stages, a cleaner empties the job
# folder. The second stage must run. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
LANDFALL_STAGE=one KIND=final ./program parts || exit
touch "between.$SLURM_PROCID"
until [ -e go ]; do sleep 0.2; done
LANDFALL_STAGE=two KIND=final ./program parts
END
chmod +x script
cat >operate <<'END'
LANDFALL_JOIN_TIMEOUT=30s sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 have 2 'between.*' && sleep 1 || exit
control || find landfall-1.0 -type f -delete
within 20 test -e landfall-1.0/keeper
touch go
wait $!
END
export -f within have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
[[ -e go ]] || broken "the first stage did not end"
((status == 0)) || bug "the second stage failed with $status: $(first log 'program: ')"
holds "both stages ran"
