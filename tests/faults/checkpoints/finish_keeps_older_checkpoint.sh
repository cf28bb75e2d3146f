#!/usr/bin/env bash
# K6, K4 ("never an older checkpoint"). Two users share a group's folder, with the usual umask of 022.
# One saves step 3. The other resumes, saves up to step 9 and finishes. The next job must start afresh,
# unless `finish` has failed or warned. CONTROL=1: one user runs all three jobs.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
cp -rL "$prefix/lib" "$prefix/bin" . && chmod -R a+rX . && chmod 1777 "$TMPDIR" && install -d -m 2775 -g 5000 run || broken "cannot set up"
umask 022
as() { LD_LIBRARY_PATH=$work/lib timeout 30 setpriv --reuid "$1" --regid 5000 --clear-groups bin/landfall run -n 2 -- ./solver plain folder="$work"/run "${@:3}" >"$2" 2>&1; }
other=5002; control && other=5001
as 5001 first.log to=3 || broken "the first job failed"
as $other second.log to=9 finish=1; status=$?
has second.log 'restored step 3' || broken "the second job did not resume"
((status != 0)) || grep -qi 'warn.*checkpoint-' second.log && holds "$(first second.log 'checkpoint-')"
as $other third.log to=9
has third.log 'restored nothing' && holds "the job after a finished one started afresh"
bug "the second job $(last second.log saved), finished and ended with 0, with no warning; the next job $(first third.log restored)"
