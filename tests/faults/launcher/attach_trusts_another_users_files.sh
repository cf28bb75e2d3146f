#!/usr/bin/env bash
# A model-made test of "other users' files are refused". The user has made a detached job's folder so that the group may write
# there. Another user tries to leave a status and a result, at once and after the folder has been opened up again. `attach` must
# believe neither. CONTROL: the other user does nothing.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 20000
chmod 755 . && mkdir -m 775 job && chgrp 2000 job
run log --detach -n 2 --job-dir job -- landfall replay graph.csv --workers 1 || broken "the job did not start"
forge() { setpriv --reuid=1002 --regid=2000 --clear-groups sh -c 'echo forged >job/output.2 && echo 0 >job/status' 2>/dev/null; }
# What is left of the first `attach` may close the folder once more.
open_and_forge() { chmod 775 job && forge; }
# expect_no_trust SECONDS
expect_no_trust() {
  timeout "$1" landfall attach job >attach.log 2>&1 && bug "attach gave 0 while the job ran"
  ! has attach.log forged || bug "attach printed another user's file"
}
control || forge
expect_no_trust 2
control || within 10 open_and_forge || broken "the other user could not write"
expect_no_trust "$(control && echo 2 || echo 10)"
control || has attach.log "belongs to another user" || bug "attach did not say why it refused: $(<attach.log)"
holds "attach believed neither"
