#!/usr/bin/env bash
# As notices_take_no_output_along.sh, but all five have their whole notice, and the job wants to restart its ranks on them.
export RESTARTS=1
source "$(dirname "$0")/notices_take_no_output_along.sh"
