#!/usr/bin/env bash
# Ranks 0 and 1 wait in `next_view` for rank 2, whose program hangs. `landfall status` must name rank 2.
# CONTROL: they wait for it in a barrier.
source "$(dirname "$0")/../harness/hosts.sh"
build program
BARRIER=$control landfall run -n 3 --job-dir job -- ./program straggler >out 2>&1 &
within 20 have 2 'waiting.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 12
landfall status job | tee answer && landfall status job --json >json || broken "status failed"
grep -q '3 running' answer || broken "the job has changed: $(head -n 1 answer)"
grep -q '"holding_up":\[2\]' json || bug "after 12 s: $(sed -n 2p answer)"
holds "$(sed -n 2p answer)"
