#!/usr/bin/env bash
# A model-made test of O11. In a named stage, rank 2 is killed and its restart is stopped for good before it joins. The others
# finish without it, and the recipe must then end the job. CONTROL: the stage has no name.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
control || export LANDFALL_STAGE=solve
cat >script <<'END'
#!/bin/sh
echo $$ >"pid.$SLURM_PROCID"
[ -z "$LANDFALL_RESTARTED" ] || eval "${STOP:-kill -s STOP $$}"
exec landfall replay graph.csv --workers 1 --checkpoint-every 0.1
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script
within 30 has log 'saved [0-9]' || exit 2
kill -s KILL "$(<pid.2)"
within 60 have_ended 0 1 || exit 2
within 30 queue_is_empty || exit 3
END
export -f within has have
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the stopped process is killed" ;;
  3) bug "the job still holds its nodes 30 s after its ranks have ended" ;;
  *) broken "the job did not finish" ;;
esac
