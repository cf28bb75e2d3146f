#!/usr/bin/env bash
# K1. Six hosts with a rank each, under --fan-out 2 --restart --min-ranks 2. Step 3 is confirmed in memory, and the first host
# crashes. The job must restore step 3, unless it was refused such saves. CONTROL=1: no --fan-out.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
cat >ssh <<'END'
#!/bin/bash
# Stands in for ssh: the line runs on that host, in a session of its own, and its output comes through this command.
set -o pipefail
{ nsenter "--net=/run/netns/h${1##*.}" env -i PATH="$PATH" TMPDIR="$TMPDIR" setsid --wait sh -c "$2" 2>&1 >&3 3>&- | cat >&2; } 3>&1 | cat
END
chmod +x ssh
scenario <<'END'
six = [Host() for _ in range(6)]
sh("cat >hosts", "".join(host.address + "\n" for host in six))
touch("hold.end")
job = run("job", Host(), "--hosts", "hosts", "--remote-start", os.path.abspath("ssh"), "--restart", "--min-ranks", "2",
          *([] if CONTROL else ["--fan-out", "2"]), "--", os.path.abspath("saver"), "to=3", "hold=" + os.path.abspath("hold"))
says(job, "waits before end", 40)
if not said(job, "saved step 3"):
    refusal = said(job, "(?i)fan-out|failed: bad_checkpoint")
    need(refusal and not CONTROL and not said(job, "saved step"), f"nothing was saved: {job.lines[-3:]}")
    holds(f"refused: {refusal[0]}")
until(lambda: len(said(job, "waits before end")) == 6, 5)
job.lines.clear()
crash(six[0])
sh(f"ip link set {six[0].name} down")
outcome = says(job, "restored|restore failed: bad_checkpoint", 60) or f"nothing was restored: {job.lines[-1:]}"
if outcome != "restored step 3":
    bug(f"step 3 was confirmed. One host crashed, and then {outcome}")
holds(f"one host crashed, and the job {outcome}")
END
