#!/usr/bin/env bash
# A model-made test of "if no host can write the output, the job gives 1". A detached job's folder
# is on NFS, whose disk is full just while the job prints a table. It has room again before the job prints more. Either
# every row is there, or the job fails. CONTROL: the disk is never full.
# Busy: it emulates a machine.
# Heavy: that takes a minute or two.
source "$(dirname "$0")/../harness/nfs.sh"
echo '127.0.0.1 slots=2' >hosts
cat >here <<'END'
#!/bin/sh
exec setsid --wait sh -c "$2"
END
cat >rank <<'END'
#!/bin/sh
{ until [ -e /tmp/print ]; do sleep 0.5; done; seq -f 'row %g of the table' 150; } &
exec /scratch/saver hold=/tmp/hold to=2 finish=1
END
chmod +x here rank

fill() {
  cat /dev/zero >>/srv/fine/filler
  for i in $(seq 8); do cat /scratch/guest.sh >"/client/login/filler-$i"; done
}
story() {
  for version in 4.2 3; do
    local run=/client/0/run-$version
    mount_clients "$version" fine && touch /tmp/hold.2 && rm -f /tmp/print || return
    landfall run --detach --job-dir "$run" --hosts hosts --remote-start /scratch/here --agents yes --restart -- ./rank &&
      within 60 has "/srv/fine/run-$version/output" '1: waits before 2' || return
    control || fill
    touch /tmp/print && sleep 5
    rm -f /srv/fine/filler* && sync && sleep 3 && rm /tmp/hold.2
    timeout 100 landfall attach "$run" >"attach-$version.log" 2>&1
    echo $? >"status-$version"
  done
}
in_guest story fill

seen='' is_false=0
for version in 4.2 3; do
  has "attach-$version.log" ': finished|may not finish' || broken "the job did not get to its end"
  rows=$(grep -aE '^\[.\] row [0-9]+ of the table$' "attach-$version.log" | sort -u | wc -l)
  seen+="on NFS $version the job gave $(<"status-$version") with $rows of 300 rows; "
  ((rows == 300 || $(<"status-$version") != 0)) || is_false=1
done
((is_false == 0)) || bug "${seen%; }"
holds "${seen%; }"
