#!/usr/bin/env bash
# One `landfall agent` on each of four hosts, of which the last is a spare and the first starts last. A rank is killed and
# restarted, and then its host is told to leave. The rank must move to the spare, and the job end with 0 on every other host.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
export STEPS=100
options=(--restart --spare-hosts 1 --job-dir job)
for host in 4 3 2 1; do start_agent $host; sleep 0.3; done
expect agent1.log '^\[1\] view 1 of 3'
landfall status job | grep -q '3 running' || bug "status does not find the job"
kill -s KILL "$(<joined.1)"
expect agent1.log '^\[1\] view 2 of 3'
kill -s TERM "${agents[2]}"
within 3 gone "${agents[2]}" || bug "the agent stays after SIGTERM"
expect_success 3 1 3 4
has agent1.log 'SIGTERM; moving it to the spare host 198.18.5.4' || bug "the rank did not move: $(last agent1.log '^landfall')"
[[ -z $(find tmp? -name 'landfall-*') ]] || bug "the agents have left files"
holds "the job outlived both"
