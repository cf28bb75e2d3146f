#!/usr/bin/env bash
# A model-made test. A job of release 0.5 still runs when the `landfall` command is upgraded, and the user aborts it. The
# command must end the job, or fail and leave it alone. OLD_LANDFALL names the command of 0.5. CONTROL: that one aborts.
# Heavy: it needs a build of an earlier release.
source "$(dirname "$0")/../harness/graphs.sh"
[[ -x ${OLD_LANDFALL:-} ]] || broken "set OLD_LANDFALL to the command of release 0.5"
chain graph.csv 3 2000
"$OLD_LANDFALL" run -n 3 --restart --job-dir job -- "$OLD_LANDFALL" replay graph.csv --checkpoint-every 0.1 >log 2>&1 &
job=$!
expect log saved
control && command=$OLD_LANDFALL || command=landfall
"$command" abort job --code 7 2>abort.log
code=$?
within 60 gone $job || bug "abort gave $code, and 60 s later the job of 6 s still runs: $(last log 'no checkpoint')"
wait $job
status=$?
((status == (code == 0 ? 7 : 0))) || bug "abort gave $code, and the job $status: $(last log 'no checkpoint')"
holds "abort gave $code, and the job $status"
