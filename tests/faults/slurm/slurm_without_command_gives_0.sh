#!/usr/bin/env bash
# As slurm_lost_node_gives_0.sh, for a job that has no views and no `landfall` on its PATH.
export WITHOUT_COMMAND=1
source "$(dirname "$0")/slurm_lost_node_gives_0.sh"
