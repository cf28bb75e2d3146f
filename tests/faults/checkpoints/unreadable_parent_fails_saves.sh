#!/usr/bin/env bash
# K3. The job's user owns the folder. Its parent may be entered but not listed (mode 711, as /scratch or /home
# often is). Saves must work.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir parent && install -d -o 65534 parent/mine
control && chmod 755 parent || chmod 711 parent
run_as_user first.log -n 2 -- ./saver "folder=$work/parent/mine" to=3
has first.log 'save . failed' && bug "$(grep -c 'rank 0: save . failed' first.log) of 3 saves failed: $(last first.log failed)"
run_as_user second.log -n 2 -- ./saver "folder=$work/parent/mine"
[[ $(restored second.log) == 'restored step 3' ]] && holds "saved and restored step 3"
broken "step 3 was not restored"
