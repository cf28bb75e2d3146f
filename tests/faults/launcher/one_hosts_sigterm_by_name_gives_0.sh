#!/usr/bin/env bash
# On one host, the agent and the rank get SIGTERM, as from `killall landfall obliger`. All ranks save and exit with 0 in mid-work, and
# the others' scripts take 4 s more. The job must give 143. CONTROL: the agent's other children get the signal too.
source "$(dirname "$0")/../harness/hosts.sh"
build obliger
make_hosts 3 && seq -f 198.18.5.%g 3 >hosts
start log --hosts hosts --remote-start "$here/fake-ssh" --min-ranks 1 --stage solve -- \
  sh -c '[ $LANDFALL_RANK = 1 ] && exec ./obliger; ./obliger && sleep 4'
within 20 have 3 'working.*' || broken "the ranks do not work"
sleep 1.5
agent=$(($(ps -o ppid= "$(<working.1)")))
targets=()
control && mapfile -t targets < <(pgrep -P "$agent")
# A save that came after the agent's notice would answer it, and the job would rightly go on without that rank.
kill -s TERM "$(<working.1)"
within 20 have 3 'saved.*' || broken "the ranks have not saved"
kill -s TERM "$agent" "${targets[@]}"
expect log 'has been told to end'
touch go
within 30 gone "$job" || bug "the job does not end: $(last log '^landfall:')"
wait "$job"
code=$?
((code == 143)) || bug "the job gave $code: $(last log '^landfall:')"
holds "the job gave 143"
