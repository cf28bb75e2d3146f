#!/usr/bin/env bash
# A model-made test of O19. Ranks 0 and 1 wait in `next_view` for rank 2, whose program hangs. LandfallJobStuck must
# fire. CONTROL: they wait for it in a barrier. A second here stands for 30.
source "$(dirname "$0")/../harness/hosts.sh"
build program
start_prometheus
LANDFALL_METRICS=9300 BARRIER=$control start log -n 3 -- ./program straggler
within 20 have 2 'waiting.*' || broken "the job did not start"
within 45 fires LandfallJobStuck && holds "LandfallJobStuck fires"
finds 'sum(up) == 3' || broken "the job is not scraped"
bug "LandfallJobStuck has not fired after 22 of the rules' minutes"
