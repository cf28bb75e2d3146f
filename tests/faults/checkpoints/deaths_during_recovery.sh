#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# K1, K2, V8. Rank 1 dies at step 4, rank 0 while it restores, and rank 5 at step 8. The job shrinks, or
# restarts them, and must reach step 12 with the right sums. CONTROL=1: nobody dies.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
kills=1:4,0:0,5:8; control && kills=
for folder in '' "$work/run"; do for how in '--min-ranks 2' --restart; do
  run job.log -n 6 $how -- ./solver plain folder="$folder" to=12 every=3 bytes=8000000 kill=$kills finish=1 && has job.log ""done ||
    bug "with $how: $(first job.log 'failed|landfall')"
done; done
holds "four jobs reached the end; the last in $(last job.log 'view')"
