#!/usr/bin/env bash
# A model-made test of O11. In a named stage, rank 2 is stopped for good, and the others finish without it. While the recipe gives
# it time to exit, the job folder is away for 2 s, as during a swap. It must still be killed. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
echo $$ >"pid.$SLURM_PROCID"
LANDFALL_STAGE=solve exec landfall replay graph.csv --workers 1 --checkpoint-every 0.1
END
chmod +x script
cat >operate <<'END'
sbatch --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script
within 30 has log 'saved [0-9]' || exit 2
kill -s STOP "$(<pid.2)"
within 60 have 2 'landfall-1.0/succeeded-*' && sleep 4 || exit 2
control || { mv landfall-1.0 away && sleep 2 && mv -T away landfall-1.0; } || exit 2
within 25 has log 'ending the tasks' || exit 3
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the stopped process is killed" ;;
  3) bug "the job still holds its nodes 30 s after its ranks have ended: $(last log '^landfall: ')" ;;
  *) broken "the job did not finish" ;;
esac
