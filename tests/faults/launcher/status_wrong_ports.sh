#!/usr/bin/env bash
# A job is started by `run --hosts --job-dir` with LANDFALL_PORTS. In another terminal, `landfall status`
# must find it by its folder alone. CONTROL: the job has the default ports.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=2' >hosts
ports=LANDFALL_PORTS=7000-7063
[[ -z $control ]] || ports=
env $ports landfall run --hosts hosts --remote-start "$here/fake-ssh" --job-dir job -- env LABEL=mine ./program wait >out 2>&1 &
within 20 have 2 'joined.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 0.5
landfall status job >answer 2>&1 && (($(grep -c '"mine"' answer) >= 2)) || bug "of a running job: $(head -n 1 answer)"
holds "$(head -n 1 answer)"
