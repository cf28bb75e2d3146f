#!/usr/bin/env bash
# A save has no callback, and the node is closed while it is pending. Either `close` fails, or the next job restores it.
# The only worker is in a task. In the control it is free, and has time.
source "$(dirname "$0")/../harness/processes.sh"
build last_save
job 60 2 ./last_save
closed=$(value close) ended=$status
[[ -n $closed ]] || broken "the job did not close"
has log close=ok || holds "close gave $closed"
job 60 2 ./last_save
[[ $(value restored) == ok ]] || broken "the second job did not restore"
[[ $(value step) == 1 ]] || bug "close succeeded, but the save was lost (status $ended)"
holds "close succeeded, and the save was kept"
