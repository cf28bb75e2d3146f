#!/usr/bin/env bash
# A detached job prints in each step, and the link between one host and the supervisor's dies. Saves must go on.
# CONTROL: it prints nothing.
# Known issue: one dead link has stopped the saves
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
print_in_each_step(0 if os.environ.get("CONTROL") == "1" else 1)
detach("--min-ranks 2")
for host, other in (0, 2), (2, 0):
    sh(f"""ip netns exec h{host} nft 'add table ip cut; add chain ip cut i {{ type filter hook input priority 0; }};
           add rule ip cut i ip saddr {address(other)} drop'""")
if not take_steps(10, seconds=7):
    bug("one dead link has stopped the saves")
holds("the saves went on")
END
