#!/usr/bin/env bash
# While a job runs, agents come with a wrong secret, another id, no recovery or another hosts file, and as a second launch of the
# very same job. Each must fail within seconds and say why, and the job must not notice.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 2
export STEPS=400
options=(--restart)
for host in 1 2; do start_agent $host; done
expect agent1.log '^\[1\] view 1 of 2'
own=("${agents[@]}") strangers=()
stranger() { start_agent "$1" "$2.log"; strangers+=($!); }
(umask 077; head -c 32 /dev/urandom | base64 >wrong)
LANDFALL_SECRET_FILE=$PWD/wrong stranger 2 secret
LANDFALL_JOB_ID=run-2 stranger 2 id
stranger 1 first
stranger 2 second
options=()
stranger 2 recovery
options=(--restart -n 3)
mkdir other && cp program other && cd other && { cat ../hosts; echo 198.18.5.3; } >hosts && stranger 2 ../list && cd ..
for pid in "${strangers[@]}"; do
  within 10 gone "$pid" || bug "a stranger stays"
  ! wait "$pid" || bug "a stranger gave 0"
done
for said in 'secret:another secret or job id' 'id:another secret or job id' 'first:has an agent' 'second:has an agent' 'list:hosts file' 'recovery:options differ'; do
  has "${said%%:*}.log" "${said#*:}" || bug "${said%%:*}.log says: $(<"${said%%:*}.log")"
done
agents=([1]="${own[0]}" [2]="${own[1]}")
expect_success 2 1 2
! has agent1.log '^landfall|view 2' || bug "the job noticed: $(first agent1.log '^landfall|view 2')"
holds "all six were refused"
