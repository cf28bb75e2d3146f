#!/usr/bin/env bash
# As slurm_lost_node_gives_0.sh, for a job that has no views.
KIND=plain exec "$(dirname "$0")/slurm_lost_node_gives_0.sh" "$@"
