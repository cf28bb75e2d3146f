#!/usr/bin/env bash
# As launcher/hidden_ranks_run_alone.sh, but the daemon runs a script, of which the program is a child.
# shellcheck disable=SC2089  # It is for `sh -c`.
export SCRIPT='"$@" && echo done'
source "$(dirname "$0")/hidden_ranks_run_alone.sh"
