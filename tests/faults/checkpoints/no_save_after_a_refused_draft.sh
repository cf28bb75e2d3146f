#!/usr/bin/env bash
# A model-made test of "a run never saves over what it could not read". A backup has step 1 (control: it has not) and the
# draft of step 3. `restore` says that a checkpoint is missing. The program starts from its beginning, and must change
# nothing. Once the draft is renamed as the error says, a job must resume from it and save.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver folder=run to=1 && mkdir backup || broken "the first job failed"
control || cp -a run/. backup
run second.log -n 2 -- ./saver folder=run to=3 || broken "the second job failed"
saved=$(cd run && echo checkpoint-3-*)
cp -a "run/$saved" "backup/checkpoint-0-${saved##*-}"
before=$(contents backup)
run log -n 2 -- ./saver folder=backup to=2 anyway=1
was_refused log && has log 'save 1 failed: bad_checkpoint' && [[ $(contents backup) == "$before" ]] ||
  bug "after a new beginning, $(first log 'save . failed|saved step')"
has log "rename it to $saved" && mv "backup/checkpoint-0-${saved##*-}" "backup/$saved" || bug "$(restored log)"
run next.log -n 2 -- ./saver folder=backup to=4
has next.log 'restored step 3' && has next.log 'saved step 4' || bug "after the repair, $(last next.log 'restore|failed')"
holds "nothing was changed, and the repaired backup resumed from step 3"
