#!/usr/bin/env bash
# A model-made test of "A job of one rank needs no stage" (joining.md) and "Status 0 means that the work was done".
# Under --restart, the one rank's script replays two graphs. There is no fault. CONTROL: each gets a stage.
source "$(dirname "$0")/../harness/graphs.sh"
chain one.csv 1 20
chain two.csv 1 30
for name in one two; do
  if control; then echo "export LANDFALL_STAGE=$name"; fi
  echo "[ -e $name.done ] || { landfall replay $name.csv --json && touch $name.done; } || exit"
done >script
landfall run -n 1 --restart -- sh script >out 2>&1
code=$?
show out
grep -q '"tasks":20,' out || broken "the first graph did not run"
grep -q '"tasks":30,' out || bug "status $code, and the second graph never ran: $(tail -n 1 out)"
holds "both graphs ran"
