#!/usr/bin/env bash
# Four hosts with two cards each. Host 0 loses its first cable, and host 1 its second. The two go on talking through the others.
# Then rank 0 is killed and started again, and must join. In the control, the two cables are the other way round.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(4, cards=2); start(4); sleep(1)
card = 1 if CONTROL else 0
unplug(0, card); unplug(1, 1 - card); sleep(4)
must_move(0, 1, 4096); must_move(1, 0, 4096)
ranks[0].kill()
if problem := replace(0): bug(f'the old process reached rank 1, but {problem}')
judge('the replacement has joined', (0, 1, 4096), (1, 0, 4096))
END
