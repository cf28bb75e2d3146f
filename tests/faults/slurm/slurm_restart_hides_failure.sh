#!/usr/bin/env bash
# Under the Slurm recipe with RESTARTS=3, rank 1 of `landfall replay` cannot write its trace, and exits
# with 1. No stage is named. The job must fail. CONTROL: no RESTARTS.
source "$(dirname "$0")/../harness/hosts.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
landfall generate stencil --ranks 2 --tasks 200 --block-scale 0.01 --work-scale 0.1 >graph.csv || broken "no graph"
ln -s /dev/full trace.1.json
[[ -n $control ]] || export RESTARTS=3
"$CHECKOUT/scripts/with-slurm" sbatch --wait --nodes=2 --ntasks-per-node=1 --output=out \
  "$CHECKOUT/examples/slurm/job.sbatch" landfall replay graph.csv --checkpoint-dir saves --trace trace.json
code=$?
cat out
grep -q 'cannot write the trace' out || broken "rank 1 did not fail"
((code != 0)) || bug "rank 1 failed by itself and wrote no trace, yet Slurm records the job as completed with 0"
holds "the job ends with $code"
