#!/usr/bin/env bash
# A model-made test of the Slurm recipe. A rank is killed on a node that Slurm then loses, before srun has heard
# of that task's end. The job finishes on the other node, so Slurm must record 0. srun behaves as from Slurm 23.02.
# CONTROL: as the installed release does.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >inside <<'END'
STEPS=60 LANDFALL_PEER_TIMEOUT=2s sbatch --wait --nodes=2 --ntasks=3 --ntasks-per-node=2 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" ./program commits &
until [[ -s joined.2 ]] && grep -qs 'view.1' log; do sleep 0.05; done
daemon=$(<joined.2)
until [[ $(<"/proc/$daemon/comm") == slurmstepd ]]; do daemon=$(($(ps -o ppid= "$daemon"))); done
kill -s STOP "$daemon"
kill -s KILL "$(<joined.2)"
until grep 'rank 2 was ended' log >recorded; do sleep 0.05; done
lose_node n2 "$daemon"
wait $!
END
control || fail_steps_as_slurm_23
timeout 90 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
[[ $code != 124 && -s recorded && -e part.0 && -e part.1 && ! -e part.2 ]] || broken "the job did not finish without the node"
((code == 0)) || bug "the job finished without the node, yet Slurm records $code"
holds "Slurm records 0"
