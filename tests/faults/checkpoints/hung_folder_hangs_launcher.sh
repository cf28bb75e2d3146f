#!/usr/bin/env bash
# O3, O4. The job folder's file server stops. Then rank 1 is killed, and 15 s later the launcher gets
# SIGTERM. It must have ended rank 0 within 15 s of that. CONTROL=1: the server goes on.
source "$(dirname "$0")/../harness/file_server.sh"
build program
file_server shared
start job.log -n 2 --job-dir shared/job -- ./program idle
expect job.log 'rank 0: waits'; expect job.log 'rank 1: waits'
control || kill -STOP $server
sleep 1
kill -KILL "$(pid_of job.log 1)"
within 15 gone "$(pid_of job.log 0)" && holds "$(first job.log '^landfall'); rank 0 was ended"
kill -TERM $job
within 15 gone "$(pid_of job.log 0)" && bug "the launcher ended rank 0 only after SIGTERM"
bug "30 s after rank 1 was killed, and 15 s after SIGTERM, rank 0 still ran, and the launcher had said $(grep -c '^landfall' job.log) lines"
