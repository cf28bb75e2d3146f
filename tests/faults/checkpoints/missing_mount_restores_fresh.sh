#!/usr/bin/env bash
# K3, K4. A job saves step 3. At the next start, rank 0's host lacks the mount, and rank 1's has it.
# restore must give step 3 or an error.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir shared
run first.log -n 2 -- ./saver "folder=$work/shared/run" to=3
expect first.log 'saved step 3' 1
control && own_disk none || own_disk 0
run second.log -n 2 -- "${apart[@]}" ./saver "folder=$work/shared/run"
case $(restored second.log) in
  'restored step 3') holds "restored step 3" ;;
  'restore failed: try_again'*) control && broken "refused" || holds "$(restored second.log)" ;;
  restored*) bug "step 3 was confirmed and rank 1 sees it, but both ranks $(restored second.log)" ;;
esac
broken "no restore"
