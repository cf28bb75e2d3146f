#!/usr/bin/env bash
# A model-made test of a hiccup. Two hosts, with a round trip of 1.8 s. Their link is cut once, for 4.6 s, as a record is sent. Nothing may
# fail. The control's cut lasts 1 s.
# Known issue: one cut of .* the peer is lost
# Rare: the cut must end at one point of a redial, which some runs miss
# Busy: its hiccup must end on time
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2, round_trip=setting('ROUND_TRIP', 1.8)); start(2)
must_move(0, 1, 100); sleep(setting('IDLE', 4.))
began = now(); cut(0, 1)
ranks[1].post('receive', 0, 99, 100); ranks[0].post('send', 1, 99, 100)
sleep(max(0, began + setting('HICCUP', 1. if CONTROL else 4.6) - now()))
for host in 0, 1: sh(host, 'nft flush chain ip t in')
lasted = now() - began
need(lasted < 4.9, 'the hiccup lasted too long')
for rank, verb in (0, 'send'), (1, 'receive'):
    if (said := ranks[rank].result(verb, 99, began + 30)) != 'ok': bug(f'one cut of {lasted:.1f} s: {said}')
holds(f'the record outlived a cut of {lasted:.1f} s')
END
