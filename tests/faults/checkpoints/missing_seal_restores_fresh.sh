#!/usr/bin/env bash
# K4. The folder is copied after step 3, and the copy lacks one file. Whichever it is, restore must give step 3 or
# an error.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver "folder=$work/run" to=3
expect first.log 'saved step 3' 1
files=$(cd run && find . -type f | sort)
[[ -n $files ]] || broken "the folder is empty"
for file in $files; do
  rm -rf copy && cp -a run copy
  control || rm "copy/$file"
  run second.log -n 2 -- ./saver "folder=$work/copy"
  case $(restored second.log) in
    'restored step 3') ;;
    'restore failed: bad_checkpoint'*) control && broken "refused a whole copy" ;;
    restored*) bug "without ${file##*/}, a job beside all the parts of step 3 $(restored second.log), with no error" ;;
    *) broken "no restore" ;;
  esac
done
holds "each copy gave step 3 or an error"
