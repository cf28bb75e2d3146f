#!/usr/bin/env bash
# A model-made test. Two hosts of eight, which have both copies of some parts, are cut off for 36 s. They have 8.7 s and 30 s more, so
# the supervisor must not retire them for their agents' silence before that. In the control the cut lasts 30 s.
# Heavy: it waits out a cut of 36 s.
source "$(dirname "$0")/../harness/saving_agents.sh"
start_saving 8 --min-ranks 4
cut_off 2 6
sleep $((36 - 6 * CONTROL))
heal 2 6
expect_step_2 50
holds "step 2 was restored"
