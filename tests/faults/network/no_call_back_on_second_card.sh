#!/usr/bin/env bash
# Two hosts with two cards each. Host 1's firewall takes no new calls from host 0, and the first network dies. Rank 1 can still call
# rank 0 in the second, so rank 0's message must get through. In the control, the second network dies instead.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, cards=2); start(2); sleep(1)
dead = 1 if CONTROL else 0
for card in 0, 1: block(0, 1, card, 'tcp flags & (syn|ack) == syn drop')
cut(0, 1, dead); sleep(setting('SETTLE', 4.))
judge(f'calls pass one way, and network {dead + 1} is dead', (0, 1, 4096), (1, 0, 8 << 20))
END
