#!/usr/bin/env bash
# A model-made test of a detour. Twelve hosts. Host 1's links still connect, but drop every packet with data, except the one to host 7.
# A record must get through rank 7. In the control, those links drop every packet.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(12); start(12)
must_move(0, 1, 4000); sleep(1)
for host in set(range(12)) - {1, setting('RELAY', 7)}: cut(1, host, what='drop' if CONTROL else 'meta length > 60 drop')
judge('links that swallow data', (0, 1, 4000), (1, 0, 4000))
END
