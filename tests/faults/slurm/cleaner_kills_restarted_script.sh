#!/usr/bin/env bash
# As slurm/slurm_kills_restarted_script.sh, but while the results are stored, a cleaner takes the files that are older than
# the restart, and so its record. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
[ -z "$LANDFALL_RESTARTED" ] || { touch restarted; until [ -e solved ]; do sleep 0.2; done; }
LANDFALL_STAGE=solve landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &
echo $! >"pid.$SLURM_PROCID"
wait $! || exit
touch solved
[ "$SLURM_PROCID" != 0 ] || { echo storing; sleep 22; echo stored; }
END
chmod +x script
cat >operate <<'END'
RESTARTS=3 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' || exit
kill -s KILL "$(<pid.0)"
within 60 has log storing || exit
control || find landfall-1.0 -type f ! -newer restarted -delete
wait $!
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log storing || broken "the script never came to its last step"
{ ((status == 0)) && has log stored; } || bug "the job gave $status, with no results: $(last log '^landfall: ')"
holds "the results are stored"
