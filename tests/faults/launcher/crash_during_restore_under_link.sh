#!/usr/bin/env bash
# As crash_during_restore_forks_log.sh, but with `--link`, under which the keeper is a process of its own.
export LINK=10gbit
source "$(dirname "$0")/crash_during_restore_forks_log.sh"
