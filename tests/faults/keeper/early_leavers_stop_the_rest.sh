#!/usr/bin/env bash
# Under a plain `landfall run`, 22 ranks of 24 end with _exit(0). The launcher has seen that, so the other two are no minority.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build early_leavers
landfall run -n 24 -- ./early_leavers >log 2>&1 || bug "the job gave $?: $(grep -m 1 step log)"
holds "the two that remained finished their work"
