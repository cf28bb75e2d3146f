#!/usr/bin/env bash
# A model-made test of O9. The launcher is cut off for 16 s, and a firewall meanwhile forgets its connection to one host. That
# host's ranks must fail in about 30 s. CONTROL: there is no outage.
# Known issue: no rank has failed
source "$(dirname "$0")/../harness/ssh.sh"
steps ssh_hosts <<'END'
make_hosts()
subprocess.Popen("landfall run --hosts hosts -- tail -f /dev/null".split(), stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ $(pgrep -cx tail) = 8 ]; do sleep 0.1; done'; sleep 2")
port = sh(f"ss -Htn state established dst {address(1)}:22").split()[2].split(":")[1]
rule = "add table ip dead; add chain ip dead i { type filter hook input priority 0; }; add rule ip dead i"
sh(f"nft '{rule} ip saddr {address(1)} tcp dport {port} drop'")
began = time.monotonic()
if not CONTROL:
    cut_launcher()
    time.sleep(16)
    heal_launcher()
while (took := time.monotonic() - began) < 42:
    if "code 255" in Path("log").read_text():
        holds(f"its ranks failed after {took:.0f} s")
    time.sleep(0.2)
bug(f"no rank has failed {took:.0f} s after the connection died")
END
