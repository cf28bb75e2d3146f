#!/usr/bin/env bash
# A model-made test of a hiccup. Two hosts, with a round trip of 0.8 s. Their link drops large packets for 4.2 s, from the moment at which
# the first record crosses it. Nothing may fail. The control's hiccup lasts 1 s.
# Busy: its hiccup must end on time
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', .8)); start(2)
if setting('WARM', 0): must_move(0, 1, 100); sleep(setting('IDLE', 0))
block(0, 1, what='meta length > 1000 counter drop')
ranks[1].post('receive', 0, 99, 4000); ranks[0].post('send', 1, 99, 4000)
posted = began = now()
while (asked := now()) and 'packets 0 ' in sh(1, 'nft list chain ip t in'):
    began = asked; need(began < posted + 20, 'no large packet came'); sleep(.03)
sleep(max(0, began + setting('HICCUP', 1. if CONTROL else 4.2) - now())); sh(1, 'nft flush chain ip t in')
lasted = now() - began
need(lasted < 4.9, 'the hiccup lasted too long')
for rank, verb in (0, 'send'), (1, 'receive'):
    if (said := ranks[rank].result(verb, 99, began + 30)) != 'ok': bug(f'one hiccup of {lasted:.1f} s: {said}')
holds(f'the record outlived a hiccup of {lasted:.1f} s')
END
