#!/usr/bin/env bash
# Four ranks may each open 32 sockets, which `join` accepts. The link between ranks 0 and 1 dies, and a record must go round it.
# The control has 64 sockets.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
settings['LANDFALL_MAX_SOCKETS'] = '64' if CONTROL else '32'
network(4); start(4)
must_move(0, 1, 4096); sleep(2)
cut(0, 1)
judge(f'a dead link, with {settings["LANDFALL_MAX_SOCKETS"]} sockets', (0, 1, 4096), (1, 0, 4096))
END
