#!/usr/bin/env bash
# A model-made test of the Slurm recipe: a job "can make up for" a lost node. A cleaner removes the tasks' old files in TMPDIR.
# Later a node is lost, and the other ranks do all the work in a new view. Slurm must record 0. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
mkdir tasks
cat >inside <<'END'
TMPDIR=$PWD/tasks STEPS=60 LANDFALL_PEER_TIMEOUT=2s sbatch --wait --nodes=2 --ntasks=3 --ntasks-per-node=2 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" ./program commits &
until [[ $(grep -sc 'view 1 of 3' log) == 3 ]]; do sleep 0.05; done
[[ $CONTROL != 0 ]] || find tasks -mindepth 1 -delete
node=("$(<"$SLURM_FOLDER/n2.pid")") pid=$(<joined.2)
until node+=("$pid"); [[ $(<"/proc/$pid/comm") == slurmstepd ]]; do pid=$(($(ps -o ppid= "$pid"))); done
kill -s STOP "${node[@]}" && kill -s KILL "${node[@]}"
scontrol update nodename=n2 state=down reason=lost  # As Slurm does after SlurmdTimeout.
wait $!
END
timeout 100 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
[[ $code != 124 && -e part.0 && -e part.1 && ! -e part.2 ]] || broken "the job did not go on without the node"
((code == 0)) || bug "the others did all the work, yet Slurm records $code: $(last log landfall:)"
holds "the job ends with 0"
