#!/usr/bin/env bash
# A model-made test. Each rank has the same executable under a name of its own. They are one job, and must get views and save.
source "$(dirname "$0")/../harness/disks.sh"
build saver
cp saver saver-0 && cp saver saver-1 && ln -s saver saver-2
run log -n 3 -- sh -c 'exec "./saver-$LANDFALL_RANK" subject=survey to=2' && has log 'saved step 2' || bug "$(last log .)"
holds "the job saved step 2"
