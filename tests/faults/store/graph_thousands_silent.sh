#!/usr/bin/env bash
# shellcheck disable=SC2059  # The format is an argument.
# Two graph files have 64,500 without quotes for a block's size, in a row with more fields than the header. Each must be refused, bring a
# warning, or read like the clean file. In the control the number has quotes.
source "$(dirname "$0")/../harness/stores.sh"
number=64,500; ((CONTROL)) && number='"64,500"'
digest() { landfall replay "$1" --ranks 1 --workers 1 --json 2>said | grep -o '"digest": *"[^"]*"'; }
check() {
  printf "$2" 64500 >clean.csv; printf "$2" "$number" >graph.csv; expected=$(digest clean.csv) || broken "the clean file is refused"
  if [[ $(digest graph.csv) == "$expected" ]] || { ((!CONTROL)) && grep -q 'line [23]' said; }; then echo "HOLDS $1: read rightly, or reported"
  else echo "BUG $1: read as 64 bytes with no warning"; fi >>out
}
check "in the first row, before an empty last column" 'task,rank,inputs,work_us,bytes,note\n0,0,,500,%s,\n1,0,0,500,4096,\n'
check "after a first row with one comma too many" 'task,rank,work_us,bytes,inputs\n500,0,1,8,,\n1,0,500,%s,\n2,0,500,4096,\n'
verdict 2
