#!/usr/bin/env bash
# Messages, the store, collectives, views, commits and checkpoints in one job under random faults, judged from one record.
# SEED and SPAN, in seconds, choose the run. KEEP=folder keeps the record there. PLANT=late or PLANT=byte plants a fault.
# With IMPATIENT=1, or in every other ten seeds, the members ask for views while commits and saves are pending.
# Heavy: it is a search, whose runs differ.
source "$(dirname "$0")/../harness/processes.sh"
if [[ -n ${KEEP:-} ]]; then mkdir -p "$KEEP" && cd "$KEEP" || exit 2; fi
build member -O2
PYTHONPATH=$faults python3 -B "$here/inject_faults.py" "${SEED:-1}" "${SPAN:-10}" >log 2>&1 || broken "the job did not reach its end"
python3 -B "$here/check_record.py"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) broken "the record could not be read" ;; esac
