#!/usr/bin/env bash
# Two ranks share a host with two cards, and there is no other. The first card goes, and they must still reach each other.
# In the control, the second card goes instead.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(1, cards=2)
if problem := try_to_start(1, slots=2): broken(problem)
card = 1 if CONTROL else 0
sh(0, f'ip link del eth{card}')
judge(f'card {card + 1} is gone', (0, 1, 4096), (1, 0, 8 << 20))
END
