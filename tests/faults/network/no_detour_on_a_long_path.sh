#!/usr/bin/env bash
# Four hosts, with a round trip of 0.4 s between any two (2 s is allowed). The link between ranks 0 and 1 dies, and both still reach
# ranks 2 and 3. A record must get through. The control has the same dead link, with a round trip of 2 ms.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
trip = .002 if CONTROL else setting('ROUND_TRIP', .4)
network(4, round_trip=trip); start(4)
must_move(0, 1, 4096); sleep(2)
cut(0, 1)
judge(f'a dead link, with a round trip of {trip} s', (0, 1, 4096), (1, 0, 4096))
END
