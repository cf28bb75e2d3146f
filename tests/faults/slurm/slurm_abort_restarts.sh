#!/usr/bin/env bash
# Under the Slurm recipe with RESTARTS=3, rank 1 aborts with the status 3. Nothing may be restarted,
# and the job must end with 3. CONTROL: no RESTARTS.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
[[ -n $control ]] || export RESTARTS=3
"$CHECKOUT/scripts/with-slurm" sbatch --wait --nodes=2 --ntasks-per-node=1 --output=out \
  "$CHECKOUT/examples/slurm/job.sbatch" sh -c 'echo started; exec ./program talk'
code=$?
cat out
grep -q 'the mesh has no cells' out || broken "the job did not come to its abort"
starts=$(grep -c ': started' out)
((code == 3 && starts == 2)) || bug "2 ranks were started $starts times, and abort(3) ended the job with $code"
holds "nothing was restarted, and the job ended with 3"
