#!/usr/bin/env bash
# A model-made test of a whole short job, to `finish` and its status: cancels, refusals, handlers, a small store and
# overlapping saves, under the launcher, restarts or spares. SEED chooses the run. KEEP=folder keeps the record there.
# PLANT=1, 2 or 3 plants a wrong byte, a lost message or an older step.
# Heavy: it is a search, whose runs differ.
source "$(dirname "$0")/../harness/processes.sh"
if [[ -n ${KEEP:-} ]]; then mkdir -p "$KEEP" && cd "$KEEP" || exit 2; fi
build diarist -g
export PYTHONPATH=$faults
python3 -B "$here/harm_diarists.py" "${SEED:-1}" >log 2>&1 || broken "the job did not reach its end"
python3 -B "$here/check_diaries.py"
case $? in 40) exit 0 ;; 41) exit 1 ;; *) broken "the record could not be read" ;; esac
