#!/usr/bin/env bash
# K3. The folder is the relative path `run`, and the user owns the working folder. A folder above that is closed to the
# user (control: open), as after `sudo -u`. Saves must work, as in release 0.4.
source "$(dirname "$0")/../harness/disks.sh"
build saver
install -d -m 700 above && install -d -o 65534 above/mine
control && chmod 755 above
run_as_user setup.log -n 1 -- true
(cd above/mine && LD_LIBRARY_PATH=$work TMPDIR=$work/tmp timeout 30 setpriv --reuid 65534 --regid 65534 --clear-groups \
  "$work/landfall" run -n 2 -- "$work/saver" folder=run to=3) >job.log 2>&1
has job.log 'saved step 3' && holds "saved step 3"
expect job.log failed 1
bug "$(first job.log failed)"
