#!/usr/bin/env bash
# With no wrapper, each rank finishes a stage, closes its node and execs the program of the next. Nothing fails, so the job must give 0.
# CONTROL: one image runs both stages.
source "$(dirname "$0")/../harness/hosts.sh"
build two_stages
manner='exec'
control && manner=stay
run log -n 2 -- ./two_stages "$manner"
code=$?
(($(grep -c 'is done' log) == 4)) || broken "not all stages ran"
((code == 0)) || bug "the job gave $code: $(last log '^landfall:')"
holds "the job gave 0"
