#!/usr/bin/env bash
# K1: a model-made test. Ranks 1 and 3 of four call exit(0) while a save in memory is pending (control: after it).
# It is confirmed on all four, and nobody crashes. So the others must restore it.
source "$(dirname "$0")/../harness/processes.sh"
build exit_in_save
start log -n 4 -- ./exit_in_save
expect log restored=
has log save=ok || holds "the save was not confirmed"
has log restored=1 || bug "the save was confirmed, and then $(first log restored=)"
holds "the confirmed save was restored"
