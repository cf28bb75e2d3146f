#!/usr/bin/env bash
# A model-made test. Two ranks have moved a tile. The network is then out for 4.2 s, works for 1.2 s, and is out for 4.5 s. A tile that
# was posted in the first cut must arrive. CONTROL=1: there is no second cut.
# Known issue: a large message has made no progress
# Rare: the tile gets through in one run of four.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(2)
start(2)
must_move(1, 0, 3 << 20)
def cut_for(seconds, meanwhile=lambda: None):
    sh(None, "ip link set port0-1 nomaster")
    sleep(0.2)
    meanwhile()
    sleep(seconds - 0.2)
    sh(None, "ip link set port0-1 master switch0")
def post():
    ranks[0].post("receive", 1, 77, 1 << 20)
    ranks[1].post("send", 0, 77, 1 << 20)
cut_for(4.2, post)
sleep(1.2)
if os.environ["CONTROL"] == "0": cut_for(4.5)
received = ranks[0].result("receive", 77, now() + 10)
holds("the tile arrived") if received == "ok" else bug(received)
END
