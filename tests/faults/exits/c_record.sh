#!/usr/bin/env bash
# A model-made test of the C interface under faults of one host at a time, with members that leave, judged from one record.
# SEED and SPAN, in seconds, choose the run. KEEP=folder keeps the record there. PLANT=1, 2 or 3 plants a lost message,
# an older step or a wrong byte.
# Heavy: it is a search, whose runs differ.
source "$(dirname "$0")/../harness/processes.sh"
if [[ -n ${KEEP:-} ]]; then mkdir -p "$KEEP" && cd "$KEEP" || exit 2; fi
build clerk
export PYTHONPATH=$faults
python3 -B "$here/harm_clerks.py" "${SEED:-1}" "${SPAN:-10}" >log 2>&1 || broken "the job did not reach its end"
python3 -B "$here/check_clerks.py"
case $? in 40) exit 0 ;; 41) exit 1 ;; *) broken "the record could not be read" ;; esac
