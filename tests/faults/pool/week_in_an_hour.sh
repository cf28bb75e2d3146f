#!/usr/bin/env bash
# Heavy: it takes an hour, or as many seconds as WEEK says.
# Known issue: lines came before earlier ones
# Rare: `attach` must follow a host that has just returned
# Busy: the ranks never rest.
# One detached job with four ranks on six hosts goes through thousands of stages, views, moves and returning hosts, and prints
# gigabytes. Every sum and line must be right, and descriptors, threads, ports and memory must stay flat. With SIZE=4096 its rosters
# are those of a large job, and hosts fill vacant ranks in place of becoming spares.
# shellcheck disable=SC2034  # The harness reads it.
limit=$((${WEEK:=3600} * 2 + 300))
source "$(dirname "$0")/../harness/base.sh"
mkdir disk
build aging -O2
steps aging_job <<END
play(seconds=$WEEK, size=${SIZE:-4})
END
