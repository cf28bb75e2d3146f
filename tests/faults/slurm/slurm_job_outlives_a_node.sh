#!/usr/bin/env bash
# A model-made test of the Slurm recipe. A job loses a node and finishes on the other, so Slurm must record 0. If a survivor then
# fails, Slurm must record its status. srun behaves as from Slurm 23.02. CONTROL: as the installed release does.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >task <<'END'
LANDFALL_STAGE=solve STEPS=60 ./program commits || exit
echo "oom=$SLURM_OOM_KILL_STEP" >"solved.$SLURM_PROCID"
[ "$SLURM_PROCID" != 1 ] || exit "$1"
END
cat >inside <<'END'
LANDFALL_PEER_TIMEOUT=2s sbatch --wait --nodes=2 --ntasks=3 --ntasks-per-node=2 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" sh task "$1" &
until [[ -s joined.2 ]] && grep -qs 'view.1' log; do sleep 0.05; done
lose_node n2 "$(<joined.2)"
wait $!
END
control || fail_steps_as_slurm_23
for own in 0 3; do
  rm -f log joined.* solved.*
  timeout 90 "$CHECKOUT/scripts/with-slurm" bash inside $own
  code=$?
  [[ $code != 124 && -e solved.0 && -e solved.1 && ! -e solved.2 ]] || broken "the job did not finish without the node"
  ((code == own)) || bug "the job finished, and rank 1 gave $own, yet Slurm records $code"
done
has solved.0 oom=0 || bug "a site's OOMKillStep would apply"
holds "Slurm records the survivors' own status"
