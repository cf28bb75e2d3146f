#!/usr/bin/env bash
# A model-made test of the Slurm recipe. Rank 1 aborts the job with 3, and each task pipes its output
# through `tee`. The job must end with 3, as it does under `landfall run`. CONTROL: with pipefail.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
if control; then flag=-o; else flag=+o; fi
LANDFALL_STAGE=solve "$CHECKOUT/scripts/with-slurm" sbatch --wait --nodes=2 --ntasks-per-node=1 --output=log \
  "$CHECKOUT/examples/slurm/job.sbatch" bash "$flag" pipefail -c './program talk | tee -a solver.txt'
code=$?
has log 'the mesh has no cells' || broken "the job did not come to its abort"
((code == 3)) || bug "the job was aborted, yet Slurm records $code"
holds "the job ends with 3"
