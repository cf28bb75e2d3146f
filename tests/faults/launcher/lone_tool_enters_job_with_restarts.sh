#!/usr/bin/env bash
# As lone_tool_enters_job_of_one.sh, but with `--restart`.
# Known issue: has been used already
export RESTARTS=1
source "$(dirname "$0")/lone_tool_enters_job_of_one.sh"
