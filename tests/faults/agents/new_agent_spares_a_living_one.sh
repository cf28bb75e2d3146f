#!/usr/bin/env bash
# For 10 s a host's connections to the launcher are reset, but the launcher can log in there. A new agent that looks for the old one
# must leave it and its ranks alone. CONTROL: there are no resets.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_hosts()
job = launch("landfall run --hosts hosts --keeper-port 24000 -- tail -f /dev/null")
def ranks():
    return sh("pgrep -x -r D,R,S tail || true").split()
expect(lambda: len(ranks()) == 8, "the start")
first = ranks()
time.sleep(1)
if not CONTROL:
    sh(f"""nft 'add table ip wall; add chain ip wall i {{ type filter hook input priority 0; }};
                add rule ip wall i ip saddr {address(1)} tcp dport 24001 reject with tcp reset'
           pkill -KILL -f '^ssh .* {address(1)} '""")
    time.sleep(10)
    sh("nft delete table ip wall")
time.sleep(3)
if ranks() != first or said():
    bug(f"{len(ranks())} of 8 ranks are left, and the launcher said {said()[:2]}")
need(CONTROL or Path("sshd1").read_text().count("Accepted") > 1, "no new agent has looked")
holds("the ranks have stayed")
END
