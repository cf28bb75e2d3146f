#!/usr/bin/env bash
# As slurm_restored_folder_fails_job.sh, but the folder stays and loses what the backup lacks, as with `rsync --delete`.
export IN_PLACE=1
source "$(dirname "$0")/slurm_restored_folder_fails_job.sh"
