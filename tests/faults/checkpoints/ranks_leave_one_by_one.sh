#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# K2, V2. Ranks 1, 3 and 0 close and exit with 0 at steps 4, 5 and 6, with no save between. The last must
# restore from memory and reach the end. CONTROL=1: nobody leaves.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
leaves=1:left4,3:left5,0:left6; control && leaves=
for how in '' --restart '--min-ranks 1'; do
  run job.log -n 4 $how -- ./solver plain to=12 every=3 bytes=800000 kill=$leaves finish=1 && has job.log 'rank 2: finished' ||
    bug "with '$how': $(first job.log 'failed|landfall')"
done
holds "three jobs reached the end; the last in $(last job.log view)"
