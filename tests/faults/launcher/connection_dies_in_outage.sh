#!/usr/bin/env bash
# A model-made test of O9. The launcher is cut off for 16 s, and a firewall meanwhile forgets its connection to one host. That
# must fail no rank, and the launcher must still see at once when one there is killed. CONTROL: there is no outage.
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
time.sleep(42 - (time.monotonic() - began))
if said := Path("log").read_text():
    bug(f"a rank has failed with its connection: {said}")
os.kill(next(pid for pid in pids(1) if Path(f"/proc/{pid}/comm").read_text() == "tail\n"), signal.SIGKILL)
time.sleep(2)
holds("the host was still heard") if "SIGKILL" in Path("log").read_text() else bug("the launcher missed a rank's end")
END
