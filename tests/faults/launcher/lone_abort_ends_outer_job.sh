#!/usr/bin/env bash
# A model-made test of a rank's script that also runs a tool as a job of its own, and copes with its
# failure. The tool's abort must not count as that of the launcher's job. CONTROL: without LANDFALL_NOTES.
source "$(dirname "$0")/../harness/hosts.sh"
build lone_abort
build program
cat >rank <<'END'
./program hello || exit
[ "$CONTROL" = 0 ] || unset LANDFALL_NOTES
unset LANDFALL_JOB_DIR LANDFALL_JOB_ID
LANDFALL_RANK=0 LANDFALL_SIZE=1 ./lone_abort || echo "doing without the tool"
END
run log -n 2 --stage solve -- sh rank
code=$?
has log 'no cached mesh' || broken "the tool did not abort"
((code == 0)) || bug "every rank gave 0, but the job gave $code: $(last log '^landfall:')"
holds "the job gave 0"
