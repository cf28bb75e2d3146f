#!/usr/bin/env bash
# While a job runs, the user opens its folder to the group and touches all files. The folder must go with the job, and the same command
# must run again. CONTROL: the folder is left alone.
source "$(dirname "$0")/../harness/hosts.sh"
build program
cat >rank <<END
./program hello && touch "joined.\$LANDFALL_RANK" && until [ -e end ]; do sleep 0.1; done
END
start log -n 2 --job-dir job --stage one -- sh rank
within 30 test -e joined.0 -a -e joined.1 || broken "the ranks have not joined"
control || find job -exec chmod g+rX {} + -exec touch {} +
touch end
wait "$job" || broken "the job failed"
within 15 test ! -e job || bug "the job has left $(ls -m job)"
run log -n 2 --job-dir job --stage one -- sh rank || bug "the next run failed: $(last log .)"
holds "the folder has gone, and the next job ran"
