#!/usr/bin/env bash
# Two hosts with two cards each. The first network begins to drop packets of over 1,000 bytes. A record must get through by the second.
# The control has a third rank, which takes no part and is behind the same fault.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
size = 3 if CONTROL else 2
network(size, cards=2); start(size)
must_move(0, 1, 4096); sleep(1)
for a in range(size):
    for b in range(a): cut(a, b, what='meta length > 1000 drop')
judge(f'{size} ranks whose first network drops large packets', (0, 1, 4096), (1, 0, 4096))
END
