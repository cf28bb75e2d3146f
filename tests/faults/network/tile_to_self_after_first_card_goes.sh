#!/usr/bin/env bash
# Three hosts with two cards each. Host 0's first card goes, as when its driver is unloaded. Rank 0 still reaches the others by the
# second, and must still reach itself. In the control, the second card goes instead.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3, cards=2); start(3)
must_move(0, 0, 8 << 20); must_move(0, 1, 8 << 20)
card = 1 if CONTROL else 0
sh(0, setting('HOW', 'ip link del') + f' eth{card}')
judge(f'card {card + 1} is gone', (0, 1, 8 << 20), (1, 0, 8 << 20), (0, 0, 4096), (0, 0, 8 << 20))
END
