#!/usr/bin/env bash
# The OpenMP recipe, cut from $CHECKOUT/docs/guide/schedulers.md, must return a failure when its receive has failed.
# The team has 4 threads. With CONTROL=1 it has 2, so that callbacks run one at a time.
source "$(dirname "$0")/../harness/runtimes.sh"
awk '/^## /{inside = $0 == "## OpenMP"} inside && /^```cpp/{code = 1; next} code && /^```/{exit}
     code && after {print} code && /Node::join/{after = 1}' "$CHECKOUT/docs/guide/schedulers.md" >recipe.inc
grep -q 'outcome = queue.run' recipe.inc || broken "the recipe is not where it was"
build openmp_recipe -fopenmp -I.
[ "$CONTROL" = 1 ] && threads=2 || threads=4
OMP_NUM_THREADS=$threads OMP_WAIT_POLICY=passive job 90 -n 2 -- ./openmp_recipe 20000 || broken "the job failed"
line=$(grep -o '[0-9]* of [0-9]* failed.*' log) || broken "no result"
[ "${line%% *}" = 0 ] && holds "$line" || bug "$line"
