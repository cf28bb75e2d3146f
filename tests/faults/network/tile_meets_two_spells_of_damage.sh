#!/usr/bin/env bash
# A model-made test of two hiccups. Round trips take 0.5 s. A tile's large packets are damaged for 3.9 s, pass for 2.1 s, and are damaged for 2.2 s.
# Nothing may fail. The control has no second hiccup.
# Busy: its hiccups must end on time
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', .5)); start(2)
must_move(0, 1, 300000); sleep(1.2)
def hiccup_until(time):
    sleep(max(0, began + time - now())); sh(1, 'nft flush chain ip t in')
    need(now() < began + time + .3, 'a hiccup lasted too long')
rule = 'meta length > 1000 @th,4000,16 set 0x1234'
block(0, 1, what=rule); began = now()
ranks[1].post('receive', 0, 99, 300000); ranks[0].post('send', 1, 99, 300000)
hiccup_until(setting('FIRST_ENDS', 3.9))
sleep(max(0, began + setting('SECOND_BEGINS', 6.) - now()))
if not CONTROL: block(0, 1, what=rule)
hiccup_until(setting('SECOND_ENDS', 8.2))
for rank, verb in (0, 'send'), (1, 'receive'):
    if (said := ranks[rank].result(verb, 99, began + 30)) != 'ok': bug(f'two hiccups: {said}')
holds('the message arrived')
END
