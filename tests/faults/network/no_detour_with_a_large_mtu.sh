#!/usr/bin/env bash
# Four hosts with an MTU of 16,000. The link between ranks 0 and 1 begins to drop packets of over 9,600 bytes. A tile must get through
# by way of rank 2 or 3. In the control, the MTU is 9,000 and the link drops packets of over 1,500 bytes.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
mtu, largest = (9000, 1500) if CONTROL else (setting('MTU', 16000), setting('LARGEST', 9600))
network(4, mtu=mtu); start(4)
must_move(0, 1, 8 << 20); sleep(1)
cut(0, 1, what=f'meta length > {largest} drop')
judge(f'an MTU of {mtu}, and a link that passes {largest} bytes', (0, 1, 8 << 20), (1, 0, 8 << 20))
END
