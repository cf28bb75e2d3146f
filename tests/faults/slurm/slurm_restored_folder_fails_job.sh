#!/usr/bin/env bash
# A model-made test of O11. While rank 0 stores the results and the other task has ended, the job folder is swapped for a
# backup. Every task exits with 0, and so must the job. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
LANDFALL_STAGE=solve landfall replay graph.csv --workers 1 --checkpoint-every 0.1 || exit
echo solved
[ "$SLURM_PROCID" != 0 ] || until [ -e stored ]; do sleep 0.2; done
END
chmod +x script
cat >operate <<'END'
sbatch --wait --ntasks=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' || exit
cp -a landfall-1.0 backup
within 30 has log '0: solved' && within 30 has log '1: solved' && sleep 2 || exit
if [[ ${IN_PLACE:-} ]]; then
  control || for file in landfall-1.0/*; do [[ -e backup/${file#*/} ]] || rm -r "$file"; done
else
  control || { mv landfall-1.0 old && mv -T backup landfall-1.0; } || exit
fi
touch stored
wait $!
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
{ [[ -e stored ]] && ! has log 'srun: error'; } || broken "the tasks did not end well"
((status == 0)) || bug "every task succeeded, but the job gave $status"
holds "the job gave 0"
