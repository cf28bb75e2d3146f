#!/usr/bin/env bash
# A model-made test that nothing hangs. Two hosts, with a round trip of 1.5 s. Their link begins to drop large packets, and a tile must
# fail. That it fails late is the subject of late_error_for_a_tile_on_a_long_path. In the control, the link drops every packet.
# Known issue: a tile with no route: after .*s, the send is still pending
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', 1.5)); start(2)
must_move(0, 1, 100)
block(0, 1, what='drop' if CONTROL else os.environ.get('RULE', 'meta length > 1000 drop'))
problem = move(0, 1, 300000, patience=90) or broken('the tile got through')
(bug if 'pending' in problem else holds)(f'a tile with no route: {problem}')
END
