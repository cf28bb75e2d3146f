#!/usr/bin/env bash
# A firewall answers TCP with resets for 4.7 s: first in front of the launcher, which has no rank, and then in front of one host.
# Neither may end a rank. Then the launcher is killed, and its ranks must not wait for it. CONTROL: the firewall drops the packets.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_hosts()
job = launch("landfall run --hosts hosts -- tail -f /dev/null")
def ranks():
    return sh("pgrep -x -r D,R,S tail || true").split()
expect(lambda: len(ranks()) == 8, "the start")
first = ranks()
time.sleep(1)
answer = "drop" if CONTROL else "reject with tcp reset"
for nft, card in ("nft", "br0"), ("ip netns exec h1 nft", "eth0"):
    sh(f"""{nft} 'add table ip wall; add chain ip wall i {{ type filter hook input priority 0; }};
                  add rule ip wall i iifname {card} meta l4proto tcp {answer}'""")
    time.sleep(4.7)
    sh(f"{nft} delete table ip wall")
    time.sleep(3)
    if ranks() != first or said():
        bug(f"{len(ranks())} of 8 ranks are left, and the launcher said {said()[:2]}")
job.kill()
expect(lambda: not ranks(), "the end of a killed launcher's ranks", 10)
holds("no rank ended before the launcher was killed")
END
