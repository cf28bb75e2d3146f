#!/usr/bin/env bash
# The link between the launcher and one host is dead for 40 s, and all others work. A dead link must fail nothing. CONTROL: 20 s.
# Heavy: it waits out an agent's whole silence.
# Known issue: lacks its agent on 198.18.7.2: it does not answer
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
job = launch(f"landfall run --hosts hosts -- {SOLVER}")
expect_work_on(range(4))
sh(f"""nft 'add table ip cut; add chain ip cut i {{ type filter hook input priority 0; }};
            add rule ip cut i ip saddr {address(1)} drop'""")
time.sleep(20 if CONTROL else 40)
sh("nft delete table ip cut")
if said():
    bug(f"the launcher said {said()[:2]}")
finish(job)
holds("the job has kept its ranks")
END
