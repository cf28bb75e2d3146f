#!/usr/bin/env bash
# The launcher and two hosts of five are cut off from the other three for 20 s, with the checkpoint in memory. Nobody may be
# retired, and the job must end well. If the cut lasts, the job must fail and say why, and still no view may lack a rank.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
boot(4)
Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(5)))
def cut():
    rule = "add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i"
    near = ", ".join([LAUNCHER, address(0), address(1)])
    for host in (2, 3, 4):
        sh(f"ip netns exec h{host} nft '{rule} ip saddr {{ {near} }} drop'")
def heal():
    for host in (2, 3, 4):
        sh(f"ip netns exec h{host} nft delete table ip cut")
def start(log):
    job = Job("--min-ranks 1", log)
    job.reach("saved 10")
    cut()
    return job

job = start("short.log")
time.sleep(20)
heal()
is_well, seen = job.outcome(90)
if not is_well or "goes on with" in job.text():
    bug(f"after a cut of 20 s, {seen}")
job = start("long.log")
status = job.wait(90)
if not status or "only a majority goes on; start a new run" not in job.text() or re.search("goes on with|view 2", job.text()):
    bug(f"in a lasting cut, {job.outcome(0)[1]}")
holds(f"the job outlived the short cut, and gave {status} in the lasting one")
END
