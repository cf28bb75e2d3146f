#!/usr/bin/env bash
# The keeper, its log, views and commits.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
build ../keeper/closed_ranks_stall_new_keeper/rank

scenario() { steps keeper_lab; }
