#!/usr/bin/env bash
# K3, K6: a model-made test. On NFS, a user sets a checkpoint folder aside on the login host, and runs the job again at once.
# The job must start afresh, and leave that folder alone. The control opens the folder above first.
# Busy: it emulates a machine.
# Known issue: the job restored step 2
source "$(dirname "$0")/lib.sh"
story() {
  mount_clients 4.2 fine && job 2 folder=/shared/runs/17 to=2 >first.log 2>&1 &&
    mv /client/login/runs/{17,kept} || return
  control && ls /client/{0,1}/runs
  job 2 folder=/shared/runs/17 to=2 finish=1 >second.log 2>&1
  ls /srv/fine/runs/kept >kept
}
in_guest story
has first.log 'saved step 2' || broken "the first job did not save"
has second.log 'restored fresh' && has kept checkpoint-2 && holds "the job started afresh, and the old checkpoint is kept"
bug "the job $(restored second.log), and the folder that was set aside has $(wc -l <kept) checkpoints left"
