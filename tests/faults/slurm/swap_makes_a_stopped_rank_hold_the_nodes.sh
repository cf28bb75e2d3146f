#!/usr/bin/env bash
# A model-made test of O11. Rank 2 is stopped for good, and the others finish without it. Rank 1's task has ended, and rank 0 stores
# the results, when the job folder is swapped for a backup. Rank 2 must still be killed. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1500
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
LANDFALL_STAGE=solve landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &
echo $! >"pid.$SLURM_PROCID"
wait $! || exit
[ "$SLURM_PROCID" != 0 ] || until [ -e stored ]; do sleep 0.2; done
END
chmod +x script
cat >operate <<'END'
sbatch --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script
within 30 has log 'saved [0-9]' || exit 2
kill -s STOP "$(<pid.2)"
sleep 0.5
cp -a landfall-1.0 backup
within 60 have_ended 1 || exit 2
control || { mv landfall-1.0 away && mv -T backup landfall-1.0; } || exit 2
sleep 1
touch stored
within 40 queue_is_empty || exit 3
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the stopped process is killed" ;;
  3) bug "the job still holds its nodes 40 s after its ranks have ended" ;;
  *) broken "the job did not finish" ;;
esac
