#!/usr/bin/env bash
# A model-made test of the 10 s. Two hosts, with a round trip of 0.4 s, whose link drops large packets one way. Their first message that way is
# a tile, which must fail in time. A small record goes the other way each second. The control has no such records.
# Known issue: a tile with no route: .* still pending
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', .4)); start(2)
block(0, 1, what='meta length > 1000 drop')
def send_records():
    sleep(.25)
    for tag in range(100, 100 + setting('RECORDS', 10)):
        ranks[0].post('receive', 1, tag, 100); ranks[1].post('send', 0, tag, 100); sleep(1)
if not CONTROL: threading.Thread(target=send_records, daemon=True).start()
problem = move(0, 1, 300000, patience=setting('PATIENCE', 10)) or broken('the tile got through')
(bug if 'pending' in problem else holds)(f'a tile with no route: {problem}')
END
