#!/usr/bin/env bash
# K6, and checkpoints.md on two runs: a model-made test. A twin's first save is slow (control: it begins late). Another
# run takes the folder meanwhile, and the twin is told so. That run finishes. The twin's later saves must still fail.
source "$(dirname "$0")/../harness/disks.sh"
build saver
export LANDFALL_SIZE=1
touch twin.2 first.finish
! control || touch twin.1
strace -f -o /dev/null -e trace=rename -e inject=rename:delay_enter=4s:when=1 \
  ./saver folder=run to=3 hold=twin >twin.log 2>&1 &
twin=$!
has_sealed_draft() { find run -path '*/checkpoint-0-*' -name sealed -size +0 | grep -q .; }
if control; then expect twin.log 'waits before 1'; else within 30 has_sealed_draft || broken "no draft"; fi
./saver folder=run to=5 finish=1 hold=first >first.log 2>&1 &
job=$!
expect first.log 'waits before finish'
rm -f twin.1
expect twin.log 'save 1 failed: bad_checkpoint.*another run has taken over'
rm first.finish
wait "$job" && has first.log 'finished' || broken "the first run did not finish"
rm twin.2
within 20 gone "$twin" || broken "the twin did not end"
./saver folder=run >next.log 2>&1
! has twin.log 'saved step' ||
  bug "the twin was refused the folder, and then saved step $(confirmed twin.log) there; the next job $(restored next.log)"
holds "the twin saved nothing, and the next job $(restored next.log)"
