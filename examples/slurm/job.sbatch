#!/bin/bash
# Runs a program as the ranks of a Landfall job. Submit it from a folder that all nodes share:
#   sbatch --nodes=64 --ntasks-per-node=1 --cpus-per-task=32 job.sbatch ./solver ARGUMENTS...
# With RESTARTS=3 in the environment, each rank that fails is started again, up to 3 times.
#SBATCH --job-name=landfall
#SBATCH --no-kill
set -eu

# A requeued job keeps its number, and must not meet the folder of its first attempt.
export LANDFALL_JOB_DIR=$PWD/landfall-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
mkdir -m 700 "$LANDFALL_JOB_DIR"
trap 'rm -rf "$LANDFALL_JOB_DIR"' EXIT

# shellcheck disable=SC2016 # It is expanded by each task's shell.
restarting='left=${RESTARTS:-0}
            while "$@"; code=$?; ((code != 0 && left-- > 0)); do :; done
            exit $code'

# Whatever the site's defaults, the step outlives a failed rank (--kill-on-bad-exit), a rank that
# ends early (--wait) and a failed node (--no-kill). srun does not inherit --cpus-per-task.
srun --kill-on-bad-exit=0 --wait=0 --no-kill --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" --label \
  bash -c "$restarting" landfall "$@"
