#!/usr/bin/env bash
# shellcheck disable=SC2046  # Lists of words are split on purpose.
# K9, V8 ("a job that loses all its ranks at once" fails). The folder has a velocity.csv from earlier work (control: it
# has none). Both ranks are killed at iteration 50. If the job exits 0, it must have written its own result.
source "$(dirname "$0")/../harness/disks.sh"
sources=$CHECKOUT/examples/tomography
printf '%s\0' "$sources"/*.cpp | xargs -0 -n 1 -P "$(nproc)" g++ -std=c++20 -O1 -c $(pkg-config --cflags landfall) &&
  g++ ./*.o -o tomography $(pkg-config --libs landfall) -ltbb -lfmt || broken "cannot build tomography"
mkdir result
control || echo earlier >result/velocity.csv
run job.log -n 2 --restart -- ./tomography result --kill 0:50 --kill 1:50
code=$?
expect job.log 'saved iteration 40' 1
((code != 0)) && holds "the job failed with $code"
has job.log 'converged' && ! has result/velocity.csv earlier && holds "the job wrote its result"
bug "the job stopped at iteration 50 and exited 0, and velocity.csv is the earlier one"
