#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# B3, O3. Rank 2 of a job that uses views is stopped. The keeper retires it, and the others finish.
# `landfall run`, with no option, must end too. CONTROL=1: the job has --min-ranks 2.
source "$(dirname "$0")/../harness/file_server.sh"
build program
options=; control && options='--min-ranks 2'
start job.log -n 3 $options -- ./program steps steps=40
expect job.log 'rank 2: step 10'
kill -STOP "$(pid_of job.log 2)"
within 40 gone "$(pid_of job.log 0)" && within 20 gone "$(pid_of job.log 1)" || broken "ranks 0 and 1 did not end"
within 40 gone $job || bug "40 s after ranks 0 and 1 had ended ($(last job.log view)), the launcher still waited, and had said $(grep -c '^landfall' job.log) lines"
wait $job
holds "the launcher ended with $?: $(first job.log '^landfall')"
