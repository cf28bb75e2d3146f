#!/usr/bin/env bash
# Heavy: it takes five minutes.
# Busy: ten ranks compute.
# The seismic job on 10 hosts and 3 spares with a real sshd loses, in turn, the launcher's host, an idle spare, a host through which
# others were started, a plain one, the next in line, the keeper's, and the next keeper's with one more. It must give the right digest.
# shellcheck disable=SC2034  # The harness reads it.
limit=1200
source "$(dirname "$0")/../harness/base.sh"
steps lost_hosts <<'END'
lose_each_kind(Size(hosts=10, spares=3, seconds=150, drains=0, kills=0, most_over_calm=None))
END
