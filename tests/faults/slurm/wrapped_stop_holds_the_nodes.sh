#!/usr/bin/env bash
# As slurm/stopped_restart_holds_the_nodes.sh, but the stopped child is in a pipeline, or with CASE=timeout under `timeout`.
# CONTROL: the stage has no name.
# Known issue: the job still holds its nodes
export STOP="sh -c 'kill -s STOP \$\$' | tee prepare.log"
[[ ${CASE:-} != timeout ]] || STOP="timeout 1000 sh -c 'kill -s STOP \$\$'"
exec "$(dirname "$0")/stopped_restart_holds_the_nodes.sh" "$@"
