#!/usr/bin/env bash
# A rank is lost before Prometheus first scrapes the job, which goes on without it. LandfallRankLost
# must fire. CONTROL: it is lost after the first scrape. A second here stands for 30.
source "$(dirname "$0")/../harness/hosts.sh"
build program
start_prometheus
prometheus=$!
# Stopping Prometheus for a moment keeps its next scrape from coming before the loss.
kill -s STOP $prometheus
LANDFALL_METRICS=9300 STEPS=2000 landfall run -n 3 --min-ranks 2 -- ./program commits >out 2>&1 &
within 20 grep -q '\[2\] view 1 of 3' out || broken "the job did not start"
if [[ -n $control ]]; then
  kill -s CONT $prometheus
  within 10 finds 'count(landfall_generation) == 3' || broken "the job is not scraped"
fi
kill -s KILL "$(<joined.2)"
within 10 grep -q 'view 2 of 2' out || broken "the job did not go on"
kill -s CONT $prometheus
within 10 finds 'landfall_peers{state="lost"} == 1' || broken "the series show no loss"
within 20 fires LandfallRankLost || bug "the series have shown a lost rank for 10 of the rules' minutes, and no alert has fired"
holds "LandfallRankLost fires"
