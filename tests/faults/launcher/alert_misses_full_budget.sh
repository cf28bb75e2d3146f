#!/usr/bin/env bash
# Rank 1 takes rank 0's 100,000 records slowly, so its early budget stays full and the rest stay refused. Fewer would fit
# if they overflowed into bundles, which wait at the sender.
# LandfallEarlyBudgetFull must fire. CONTROL: the budget is 1 MiB, and so turns over quickly.
# A second here stands for 30.
source "$(dirname "$0")/../harness/hosts.sh"
build program
start_prometheus
[[ -z $control ]] || export LANDFALL_EARLY_BUDGET=1MiB
LANDFALL_METRICS=9300 SECONDS_TO_WAIT=100 RECORDS=100000 TAKE_MS=10 landfall run -n 2 -- ./program flood >out 2>&1 &
within 20 finds 'landfall_refusals_total > 0' || broken "nothing was refused"
within 45 fires LandfallEarlyBudgetFull && holds "LandfallEarlyBudgetFull fires"
finds 'min_over_time(landfall_early_bytes{rank="1"}[40s]) > landfall_early_budget_bytes / 2' &&
  finds 'landfall_pending_sends > 20000' || broken "the budget did not stay full"
bug "senders have been held back by a full budget for 22 of the rules' minutes, and no alert has fired"
