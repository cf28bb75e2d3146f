#!/usr/bin/env bash
# A model-made test of a detour. Three hosts, with a round trip of 0.4 s. One link drops large packets, and its first message is a tile, which
# must go round by the third host. In the control, a tile has crossed before the fault.
# Known issue: a link drops large packets: .* the peer is lost
# Rare: it takes hosts that are also busy
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3, round_trip=setting('ROUND_TRIP', .4)); start(3)
if CONTROL: must_move(0, 1, 300000)
sleep(1)
cut(0, 1, what=os.environ.get('RULE', 'meta length > 1000 drop')); sleep(.1)
if problem := move(0, 1, 300000, patience=75): bug(f'a link drops large packets: {problem}')
holds('the tile arrived')
END
