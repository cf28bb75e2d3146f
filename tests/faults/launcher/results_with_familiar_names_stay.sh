#!/usr/bin/env bash
# Ranks write results into the job folder, under names that Landfall has in other jobs but not in this one. They must stay,
# and so must an empty folder among their files.
# CONTROL: the names have an ending.
source "$(dirname "$0")/../harness/hosts.sh"
build program
ending=${control:+.dat}
results=("job/volume-0$ending" "job/volume-1$ending" "job/network$ending")
cat >rank <<END
./program hello && cd "\$LANDFALL_JOB_DIR" && set -C && echo result >"volume-\$LANDFALL_RANK$ending" &&
  { [ "\$LANDFALL_RANK" != 0 ] || { echo result >"network$ending" && mkdir -p repository/refs && : >repository/HEAD; }; }
END
run log -n 2 --job-dir job --stage one -- sh rank || broken "the job failed"
sleep 1
for file in "${results[@]}"; do [[ -s $file ]] || bug "the job gave 0, and has removed $file"; done
[[ -d job/repository/refs ]] || bug "the job has removed an empty folder among the results"
holds "all results are there"
