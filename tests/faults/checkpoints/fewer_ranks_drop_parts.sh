#!/usr/bin/env bash
# K3 ("resumes on any number of ranks"). As checkpoints#parts advises, the program has one part for each
# rank that the job starts with. Four ranks save, and two resume. Parts 2 and 3 must not be deleted
# without a word. CONTROL=1: the program names four parts in both jobs.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
parts=; control && parts=4
run first.log -n 4 -- ./solver plain folder="$work"/run to=3 parts=$parts || broken "the first job failed"
run second.log -n 2 -- ./solver plain folder="$work"/run to=4 parts=$parts; status=$?
run third.log -n 4 -- ./solver plain folder="$work"/run to=5 parts=4
has third.log ""done && holds "all four parts are still there: $(first third.log restored)"
grep -Eiq 'warn.*part' second.log && holds "$(grep -Ei 'warn.*part' second.log | head -n 1)"
bug "two ranks $(first second.log restored), $(first second.log saved) and ended with $status, with no warning; then four ranks $(first third.log failed)"
