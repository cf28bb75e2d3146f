#!/usr/bin/env bash
# A model-made test of the 10 s. Two hosts, with a round trip of 0.8 s (2 s is allowed). Their link begins to drop large packets, and a tile
# must fail in time. In the control, it drops every packet.
# Known issue: a tile with no route: after .*s, the send is still pending
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', .8)); start(2)
must_move(0, 1, 300000); sleep(6)
cut(0, 1, what='drop' if CONTROL else 'meta length > 1000 drop')
problem = move(0, 1, 300000, patience=10) or broken('the tile got through')
(bug if 'pending' in problem else holds)(f'a tile with no route: {problem}')
END
