#!/usr/bin/env bash
# Heavy: a calm run and a stormy one take twenty minutes.
# Busy: sixteen ranks compute.
# The seismic job on 16 hosts and 4 spares with a real sshd, through six drains, one of them of a quarter of the hosts, three kills,
# a cut, a slowed host, the loss of the keeper's host, and hosts that return. It must give the right digest, in at most 1.3 times
# the time of a calm run. SEED picks the schedule.
# shellcheck disable=SC2034  # The harness reads it.
limit=2400
source "$(dirname "$0")/../harness/base.sh"
steps campaign <<'END'
play(Size(hosts=16, spares=4, seconds=600, drains=5, kills=3, most_over_calm=1.3))
END
