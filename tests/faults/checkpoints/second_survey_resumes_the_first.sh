#!/usr/bin/env bash
# K4: a model-made test. One solver is run on two surveys, with one folder and no subject (control: with one each). The
# second job must not resume from the first one's checkpoint.
source "$(dirname "$0")/../harness/disks.sh"
build saver
north='' south=''
! control || north=north south=south
run north.log -n 2 -- ./saver folder=run subject=$north to=3
run south.log -n 2 -- ./saver folder=run subject=$south to=5 && bug "the second job $(restored south.log), with status 0"
has south.log 'needs a .subject.|use another folder' || broken "the second job failed for another reason"
holds "$(last south.log 'subject')"
