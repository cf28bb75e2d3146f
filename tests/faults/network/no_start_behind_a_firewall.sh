#!/usr/bin/env bash
# Four hosts in a hosts file. A firewall refuses all calls between hosts 0 and 1, and drops those from host 0 to host 2. All reach
# host 3, and the job must start. In the control, there is no firewall.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(4)
if not CONTROL:
    cut(0, 1, what='tcp flags & (syn|ack) == syn reject with tcp reset')
    block(0, 2, what='tcp flags & (syn|ack) == syn drop')
if problem := try_to_start(4, keeper=3): bug(problem)
judge('the job has started', (0, 1, 4096), (1, 0, 4096), (0, 2, 4096), (2, 0, 8 << 20))
END
