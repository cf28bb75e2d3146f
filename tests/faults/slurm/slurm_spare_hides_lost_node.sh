#!/usr/bin/env bash
# A model-made test of the Slurm recipe, and "status 0 means that the work was done". Rank 2's node loses power in the first
# of two stages, before that rank has written its part, and a spare takes its place once that is over. Nothing makes
# up for the loss, so the job must fail. CONTROL: only the rank is killed, and its node stays up.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
mkdir one two
printf '%s\n' n1 n1 n2 n1 >layout
cat >stages <<'END'
(cd one && LANDFALL_STAGE=one KIND=plain CLOSES=1 FAILS=$((SLURM_PROCID == 2 ? 2 : -1)) DELAY_MS=100000 ../program parts) || exit
touch "between.$SLURM_PROCID"
cd two && LANDFALL_STAGE=two KIND=final ../program parts
END
cat >inside <<'END'
SLURM_HOSTFILE=$PWD/layout LANDFALL_SPARES=1 LANDFALL_PEER_TIMEOUT=2s sbatch --wait --ntasks=4 --distribution=arbitrary \
  --output=log "$CHECKOUT/examples/slurm/job.sbatch" sh stages &
until [[ -e between.0 && -e between.1 ]]; do sleep 0.05; done
if [[ $CONTROL == 0 ]]; then
  lose_node n2 "$(<one/joined.2)"
else
  kill -s KILL "$(<one/joined.2)"
fi
wait $!
END
timeout 100 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
{ ((code != 124)) && has log 'moving it to the spare'; } || broken "the spare did not take the rank"
[[ $code != 0 || -e one/part.2 ]] || bug "rank 2 never wrote its part of the first stage, yet Slurm records 0"
holds "the job ends with $code"
