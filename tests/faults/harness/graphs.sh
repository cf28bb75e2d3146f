#!/usr/bin/env bash
# Sourced with the install prefix as $1. Adds to the launcher's harness what jobs of `landfall replay` need.
source "$(dirname "$0")/../harness/hosts.sh"

# chain FILE RANKS TASKS: a graph whose tasks of 3 ms run one after another.
chain() {
  awk -v ranks="$2" -v tasks="$3" 'BEGIN { print "task,rank,work_us,bytes,inputs"
    for (t = 0; t < tasks; ++t) print t "," t % ranks ",3000,4096," (t ? t - 1 : "") }' >"$1"
}

# pid_of RANK: its process of `landfall replay`. This namespace holds no other job.
pid_of() {
  local pid
  for pid in $(pgrep -f '^[^ ]*landfall replay'); do
    if grep -sqzx "LANDFALL_RANK=$1" "/proc/$pid/environ"; then echo "$pid"; fi
  done
}

# figure KEY FILE: from the last report there.
figure() { sed -En "s/.*\"$1\":\"?([0-9a-f]+).*/\1/p" "$2" | tail -n 1; }

# Writes ./stages, which replays graph.csv in the stages one and two. It waits between them while ./hold exists.
two_stages() {
  cat >stages <<'END'
#!/bin/sh
echo $$ >"script.$LANDFALL_RANK"
for stage in one two; do
  LANDFALL_STAGE=$stage landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1 || exit
  echo "has done stage $stage"
  while [ -e hold ]; do sleep 0.1; done
done
END
  chmod +x stages
}

show() { [[ -z ${VERBOSE:-} ]] || grep -hv 'saved [0-9]' "$@" | cut -c-250; }
