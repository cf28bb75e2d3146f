#!/usr/bin/env bash
# A model-made test of "`fresh` means that no member sees any sign of one". A slow `tar` backs up a running job's folder, and
# begins as a save is about to be published. It gets that checkpoint whole and sealed, under its draft's name, and warns that
# the older one has gone. A job on that backup must resume, or fail. CONTROL: `tar` begins after the save.
source "$(dirname "$0")/../harness/ssh.sh"
build wave -O2 -lm
export LANDFALL_SIZE=1 WAVE_PARTS=2 WAVE_SAVE=1 WAVE_FOLDER=run
# The second rename, which publishes step 2, is slow.
WAVE_NAP_US=4000000 strace -f -o /dev/null -e trace=rename -e inject=rename:delay_enter=4s:when=2 ./wave >log 2>&1 &
has_sealed_draft() { find run -path '*/checkpoint-0-*' -name sealed -size +0 | grep -q .; }
end_after_the_save() { within 30 has log 'saved 2' && kill -s KILL "$(sed -En '1s/.* pid ([0-9]+) .*/\1/p' log)"; }
expect log 'step 2 '
within 30 has_sealed_draft || broken "no draft"
{
  ! control || end_after_the_save
  tar -c --sort=name -C run . | { control || end_after_the_save; cat >backup.tar; }
  wait
} 2>tar.log
{ rm -r run && mkdir run && tar -xf backup.tar -C run && compgen -G 'run/*/sealed' >/dev/null; } || broken "no backup"
WAVE_STEPS=3 ./wave >second.log 2>&1
! has second.log 'restored state 0' || bug "the backup has all of the confirmed step 2, but restore gave fresh, and the next save deleted it"
holds "$(first second.log 'restored|failed')"
