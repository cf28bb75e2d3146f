#!/usr/bin/env bash
# Four hosts, with a round trip of 50 ms between any two. The link between ranks 0 and 1 begins to drop packets of over 1,000 bytes.
# A record must get through by way of rank 2 or 3. The control has the same bad link, with a round trip of 2 ms.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
trip = .002 if CONTROL else setting('ROUND_TRIP', .05)
network(4, round_trip=trip); start(4)
must_move(0, 1, 4096); sleep(2)
cut(0, 1, what='meta length > 1000 drop')
judge(f'a link drops large packets, with a round trip of {trip} s', (0, 1, 4096), (1, 0, 4096))
END
