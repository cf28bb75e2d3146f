#!/usr/bin/env bash
# A new job posts its receives and then computes. LandfallJobStuck must fire after 15 minutes, not sooner.
# CONTROL: the job receives a few messages first. A second here stands for 30.
source "$(dirname "$0")/../harness/hosts.sh"
build program
start_prometheus
LANDFALL_METRICS=9300 SECONDS_TO_WAIT=100 GREETS=$control landfall run -n 3 -- ./program wait >out 2>&1 &
within 20 have 3 'joined.*' || broken "the job did not start"
began=$SECONDS
within 50 fires LandfallJobStuck || bug "LandfallJobStuck has not fired after 25 of the rules' minutes"
minutes=$(((SECONDS - began) / 2))
((minutes >= 13)) || bug "LandfallJobStuck fires when the job is $minutes of the rules' minutes old, not 15"
holds "LandfallJobStuck fires after $minutes of the rules' minutes"
