#!/usr/bin/env bash
# The program prints nothing, and the link between one host and the launcher dies. Landfall's warning of that cannot leave the host.
# Saves must go on, and the host's loss must not fail the job.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
print_in_each_step(0)
Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(4)))
detach("--min-ranks 2")
for host, other in (0, 2), (2, 0):
    sh(f"""ip netns exec h{host} nft 'add table ip cut; add chain ip cut i {{ type filter hook input priority 0; }};
           add rule ip cut i ip saddr {address(other)} drop'""")
for _ in range(4):
    time.sleep(2)
    if not take_steps(seconds=15):
        bug("one dead link has stopped the saves")
power_off(2)
need(take_steps(10), "the job has not gone on")
end()
status, text = attach(seconds=60)
expect_all(status, text, [0, 1, 3])
holds("the saves went on, and the job gave 0")
END
