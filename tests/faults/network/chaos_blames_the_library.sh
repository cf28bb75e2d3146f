#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# `landfall chaos` on one core, where its own workers fall behind. It must not report their lateness as `no_hang` or `sticky_failure`.
# Saying that the machine is too small for the load is fine. The control has a twentieth of the load.
# Heavy: it keeps a core busy for over a minute.
source "$(dirname "$0")/../harness/switches.sh"
[[ ${CONTROL:-0} == 0 ]] && load= || load="--messages 1000 --bytes 15000000"
core=$(taskset -cp $$ | grep -o '[0-9]*$')
timeout -s KILL 105 taskset -c "$core" landfall chaos --seed 102 --seconds 50 $load --records records --json >out 2>log
[[ -s records/faults.json ]] && grep -q '"violations"' out || broken "no verdict: $(tail -n 1 log)"
blamed=$(grep -A 1 -E '"(no_hang|sticky_failure)": \{' out | tr -d ' "{\n-' | sed 's/:count:/ /g; s/,$//')
[[ $blamed ]] || holds "it reported no hang, and no late failure for a lost peer"
bug "it reported $blamed"
