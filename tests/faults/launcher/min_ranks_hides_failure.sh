#!/usr/bin/env bash
# Rank 2 of a program without views fails to write its part, a second after the others have exited.
# Nobody is left to go on without it, so the job must fail. CONTROL: no --min-ranks.
source "$(dirname "$0")/../harness/hosts.sh"
build program
options=(--min-ranks 2)
[[ -z $control ]] || options=()
KIND=plain FAILS=2 DELAY_MS=1000 timeout 60 landfall run -n 3 "${options[@]}" -- ./program parts >out 2>&1
code=$?
cat out
if ! grep -q 'cannot write my part' out; then
  ((code != 0 && code != 124)) && grep -q -- 'min-ranks' out && holds "refused: $(tail -n 1 out)"
  broken "rank 2 did not fail"
fi
((code != 0)) || bug "only $(echo part.*) were written, and the job exits with 0: $(tail -n 1 out)"
((code != 124)) || bug "the job did not end"
holds "the job exits with $code"
