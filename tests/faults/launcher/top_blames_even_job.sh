#!/usr/bin/env bash
# Three ranks take equal turns of 3.2 s, so three steps fit in top's 30 s. It must blame nobody.
# CONTROL: turns of 0.1 s.
source "$(dirname "$0")/../harness/hosts.sh"
build program
turn=3200
[[ -z $control ]] || turn=100
STEPS=1000 STEP_MS=$turn landfall run -n 3 --job-dir job -- ./program turns >out 2>&1 &
within 20 have 3 'joined.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 3.6
timeout 60 landfall top job --once --json >answer || broken "top failed"
read -r slow summary < <(python3 -c 'import json
top = json.load(open("answer"))
print(len(top["slow_ranks"]), "over %.0f s:" % top["seconds"], top["summary"].splitlines()[0])')
((slow == 0)) || bug "$summary"
holds "$summary"
