#!/usr/bin/env bash
# Three hosts. The link between ranks 0 and 1 damages every packet with data, so they talk through rank 2. Then rank 1 is killed and
# started again, and must join. In the control, the link drops those packets instead.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3); start(3); sleep(1)
cut(0, 1, what='tcp doff 8 meta length > 100 ' + ('@th,400,32 set 77' if not CONTROL else 'drop'))
must_move(0, 1, 4096); must_move(1, 0, 4096)
ranks[1].kill()
if problem := replace(1): bug(f'the old process reached rank 0, but {problem}')
judge('the replacement has joined', (0, 1, 4096), (1, 0, 4096))
END
