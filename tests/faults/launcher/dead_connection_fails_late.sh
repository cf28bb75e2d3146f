#!/usr/bin/env bash
# A model-made test of O9. A firewall forgets the launcher's connection to a host, which still takes new ones. A rank
# there then exits with 3. The launcher must see a failure in about 30 s. PATIENCE is how long to wait, in seconds.
# CONTROL: the host takes no new connection either.
limit=300
source "$(dirname "$0")/../harness/ssh.sh"
build program
steps ssh_hosts <<'END'
make_hosts()
line = "landfall run --hosts hosts --stage solve -- sh -c".split()
line += ["./program hello && until [ -e fail.$LANDFALL_RANK ]; do sleep 1; done; exit 3"]
job = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ -e joined.7 ]; do sleep 0.1; done'; sleep 2")
need(job.poll() is None, "the job has ended")
port = sh(f"ss -Htn state established dst {address(1)}:22").split()[2].split(":")[1]
rule = "add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i"
sh(f"nft '{rule} ip saddr {address(1)} {'' if CONTROL else f'tcp dport {port}'} drop'")
sh(f"ip netns exec h1 nft '{rule} ip saddr {LAUNCHER} {'' if CONTROL else f'tcp sport {port}'} drop'; touch fail.2")
began = time.monotonic()
while (took := time.monotonic() - began) < int(os.environ.get("PATIENCE", 42)):
    if re.search("code (255|3)", Path("log").read_text()):
        holds(f"its ranks failed after {took:.0f} s")
    time.sleep(0.2)
bug(f"no rank has failed {took:.0f} s after the connection died and rank 2 exited with 3")
END
