#!/usr/bin/env bash
# A model-made test. Of the links among four hosts only 0-1, 1-2 and 2-3 work, so ranks 0 and 3 talk through two relays.
# Then rank 0 is killed and started again, and must join. In the control the link 1-3 works too, so one relay is enough.
# Known issue: this replacement for rank 0 waited
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(4); start(4); sleep(1)
cut(0, 2); cut(0, 3)
if not CONTROL: cut(1, 3)
for other in 1, 2, 3: must_move(0, other, 4096); must_move(other, 0, 4096)
ranks[0].kill()
if problem := replace(0, patience=30): bug(f'the old process reached every rank, but {problem}')
judge('the replacement has joined', (0, 3, 4096), (3, 0, 4096))
END
