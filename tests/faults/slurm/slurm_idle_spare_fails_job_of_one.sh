#!/usr/bin/env bash
# A model-made test of the Slurm recipe, with one rank and one spare. The idle spare loses its node, and the rank does all
# the work. Slurm must record 0. CONTROL: the node stays up.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
mkdir tasks
cat >inside <<'END'
TMPDIR=$PWD/tasks LANDFALL_SPARES=1 STEPS=100 LANDFALL_PEER_TIMEOUT=2s sbatch --wait --nodes=2 --ntasks=2 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" ./program commits &
until [[ $(grep -sc 'view 1 of 1' log) == 1 ]]; do sleep 0.05; done
node=("$(<"$SLURM_FOLDER/n2.pid")") pid=$(pgrep -P "$(pgrep -d, -x slurmstepd)" -f '^[^ ]*landfall agent' | grep -vx $(ps -o ppid= $(<joined.0)))
until node+=("$pid"); [[ $(<"/proc/$pid/comm") == slurmstepd ]]; do pid=$(($(ps -o ppid= "$pid"))); done
[[ $CONTROL != 0 ]] || { kill -s STOP "${node[@]}" && kill -s KILL "${node[@]}"; }
[[ $CONTROL != 0 ]] || scontrol update nodename=n2 state=down reason=lost  # As Slurm does after SlurmdTimeout.
wait $!
END
timeout 100 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
[[ $code != 124 && -e part.0 && ! -e part.2 ]] || broken "the job did not go on without the node"
((code == 0)) || bug "the rank did all the work, yet Slurm records $code: $(last log landfall:)"
holds "the job ends with 0"
