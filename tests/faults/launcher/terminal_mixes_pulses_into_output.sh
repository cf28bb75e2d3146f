#!/usr/bin/env bash
# A model-made test of ssh with a terminal, and a slow reader of the job's output. Each line of the ranks
# must arrive as it was written. CONTROL: no terminal.
# Rare: the echo of a pulse has to meet a terminal that is nearly full.
source "$(dirname "$0")/../harness/ssh.sh"
steps ssh_hosts <<'END'
make_hosts()
if not CONTROL:
    configure_ssh("RequestTTY force")
job = subprocess.Popen("landfall run --hosts hosts -- seq -f %040g 150000".split(), stdout=subprocess.PIPE)
assert job.stdout
output = bytearray()
while piece := job.stdout.read(32768):
    output += piece
    time.sleep(0.01)
need(job.wait() == 0, "the job failed")
damaged = [bytes(line) for line in output.splitlines() if not re.fullmatch(rb"\[\d\] \d{40}", line)]
bug(f"{len(damaged)} lines are damaged, such as {damaged[0]!r}") if damaged else holds("all lines are whole")
END
