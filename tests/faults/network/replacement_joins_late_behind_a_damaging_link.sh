#!/usr/bin/env bash
# Three hosts of two ranks, with a round trip of 20 ms and the keeper on the first. The link between the first two damages every packet with
# data. Rank 2 is killed and started again three times. A call that asks a relay on one of those two hosts costs a join over 3 s more.
# The control has no bad link.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3, round_trip=setting('ROUND_TRIP', .02))
if problem := try_to_start(3, keeper=0, slots=2): broken(problem)
if not CONTROL: cut(0, 1, what='tcp doff 8 meta length > 100 @th,400,32 set 77')
times = []
for _ in range(3):
    ranks[2].kill()
    ranks[0].results.pop(('readmit', 2), None)
    began = now()
    said = Rank(2, 1, LANDFALL_RESTARTED='1').result('join', 0, began + 45)
    times.append(round(now() - began, 1))
    if not said.startswith('ok') or (said := ranks[0].result('readmit', 2, now() + 15)) != 'ok': bug(said)
(bug if sum(times) > 3 * 8 else holds)(f'the joins took {times} s')
END
