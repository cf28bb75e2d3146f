#!/usr/bin/env bash
# A model-made test of the Slurm recipe, and "status 0 means that the work was done ... under every launcher". Rank 1's node
# loses power in the last view, before that rank has written its part. The job must fail.
# CONTROL: only the rank is killed, and its node stays up.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >inside <<'END'
KIND=${KIND:-view} FAILS=1 DELAY_MS=100000 sbatch --wait --nodes=2 --ntasks-per-node=1 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" ./program parts &
until [[ -s part.0 && -s joined.1 ]]; do sleep 0.05; done
if [[ $CONTROL == 0 ]]; then
  lose_node n2 "$(<joined.1)"
else
  kill -s KILL "$(<joined.1)"
fi
wait $!
END
fail_steps_as_slurm_23
timeout 100 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
{ has log 'Node failure on n2|rank 1 was ended' && [[ ! -e part.1 ]] && ((code != 124)); } || broken "the node was not lost in time"
((code != 0)) || bug "rank 1 never wrote its part, yet Slurm records 0"
holds "the job ends with $code"
