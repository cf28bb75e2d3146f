#!/usr/bin/env bash
# Sourced after checks.sh, with $bin set. Runs one job at a time, in the folder `job`.
# shellcheck disable=SC2154

trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# start_job RANKS [LAUNCHER_OPTION...] -- PROGRAM...
start_job() {
  "$bin/landfall" run --job-dir job -n "$@" >/dev/null 2>&1 &
  launcher=$!
  local deadline=$((SECONDS + 60))
  until [[ $("$bin/landfall" status job 2>&1) == *": $1 running"* ]]; do
    kill -0 $launcher
    ((SECONDS < deadline)) || fail "the job's $1 ranks do not all answer: it needs more cores"
    sleep 0.5
  done
}

stop_job() {
  kill "$launcher" 2>/dev/null || true
  wait "$launcher" || true
}
