#!/usr/bin/env bash
# A model-made test of two hiccups. Round trips take 0.6 s. A record's large packets are dropped for 3.3 s, pass for 1.7 s, and are dropped for 3 s.
# Nothing may fail. The control has no second hiccup.
# Known issue: two hiccups: .* the peer is lost
# Busy: its hiccups must end on time
source "$(dirname "$0")/../record/lib.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', .6)); start(2)
must_move(0, 1, 4000); sleep(.3)
def hiccup_until(time):
    sleep(max(0, began + time - now())); sh(1, 'nft flush chain ip t in')
    need(now() < began + time + .3, 'a hiccup lasted too long')
rule = 'meta length > 1000 drop'
block(0, 1, what=rule); began = now()
ranks[1].post('receive', 0, 99, 4000); ranks[0].post('send', 1, 99, 4000)
hiccup_until(setting('FIRST_ENDS', 3.3))
sleep(max(0, began + setting('SECOND_BEGINS', 5.) - now()))
if not CONTROL: block(0, 1, what=rule)
hiccup_until(setting('SECOND_ENDS', 8.))
for rank, verb in (0, 'send'), (1, 'receive'):
    if (said := ranks[rank].result(verb, 99, began + 30)) != 'ok': bug(f'two hiccups: {said}')
holds('the message arrived')
END
