#!/usr/bin/env bash
# A model-made test of two hiccups that add up to 4.5 s. Two hosts, with a round trip of 0.5 s. While a tile's sender dials, the link is cut
# for 1.2 s. It works for 1.7 s, and then drops large packets for 3.3 s. Nothing may fail. The control has no cut.
# Busy: its hiccup must end on time
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=.5); start(2)
must_move(0, 1, 300000); sleep(6)
ranks[1].post('receive', 0, 99, 300000); ranks[0].post('send', 1, 99, 300000)
began = now() + .49
def at(time):
    sleep(max(0, began + time - now()))
def heal():
    for host in 0, 1: sh(host, 'nft flush chain ip t in')
at(0); CONTROL or cut(1, 0)
at(1.24); heal()
at(2.92); block(0, 1, what='meta length > 1000 drop')
at(6.2); heal()
need(now() < began + 7, 'the hiccup lasted too long')
for rank, verb in (0, 'send'), (1, 'receive'):
    if (said := ranks[rank].result(verb, 99, began + 30)) != 'ok': bug(f'two short hiccups: {said}')
holds('the tile arrived')
END
