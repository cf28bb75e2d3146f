#!/usr/bin/env bash
# The ranks exit with 0 on a signal, as servers do. The job must give 128 plus the signal unless it has made its final commit, whether
# the launcher had the signal or an agent did. CONTROL: the signal is SIGUSR1, which is the program's own affair.
source "$(dirname "$0")/../harness/hosts.sh"
build program
cat >rank <<'END'
trap 'exit 0' HUP INT QUIT TERM USR1
KIND=$1 ./program parts
echo $PPID >"parent.$LANDFALL_RANK"
while :; do sleep 0.05; done
END
# expect_status CODE SIGNAL KIND OPTION...: the signal goes to the ranks' parents.
expect_status() {
  local code wanted=$1 signal=$2
  control && wanted=0 signal=USR1
  rm -f parent.*
  env --default-signal landfall run --stage solve "${@:4}" -- sh rank "$3" >log 2>&1 &
  within 20 test -s parent.0 -a -s parent.1 || broken "the ranks did not start"
  sort -u parent.* | xargs kill -s "$signal"
  wait $!
  code=$?
  ((code == wanted)) || bug "SIG$signal gave $code, with ${*:3}: $(last log '^landfall:')"
}
expect_status 143 TERM view -n 2 --restart
expect_status 130 INT plain -n 2
expect_status 129 HUP view -n 2
expect_status 0 TERM final -n 2
make_hosts 2 && seq -f 198.18.5.%g 2 >hosts
on_hosts=(--hosts hosts --remote-start "$here/fake-ssh")
expect_status 143 TERM view "${on_hosts[@]}" --restart
expect_status 131 QUIT plain "${on_hosts[@]}"
expect_status 0 TERM final "${on_hosts[@]}"
holds "only a final commit gave 0"
