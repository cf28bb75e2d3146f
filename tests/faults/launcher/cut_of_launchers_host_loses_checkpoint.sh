#!/usr/bin/env bash
# A model-made test of K1, and of running.md: "An outage of up to 26 s therefore ends no rank". The launcher runs on the
# first of the job's five hosts, whose cable is out for 13 s. No process is killed. CONTROL: that host has no rank.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
sh(f"sed 's/{address(0)}/{LAUNCHER}/' sshd0.conf >own.conf; /usr/sbin/sshd -E $PWD/own -f $PWD/own.conf")
sh("timeout 30 sh -c 'until grep -qs listening own; do sleep 0.05; done'")
Path("hosts").write_text("\n".join(([] if CONTROL else [LAUNCHER]) + [address(host) for host in HOSTS]))
job = Job("--restart", WAVE_STEPS=150)
job.reach("saved 10")
cut_launcher()
time.sleep(13)
heal_launcher()
held, seen = job.outcome(60)
if lost := re.search(r"the checkpoint of step \d+ is lost", job.text()):
    bug(f"{job.text().count('was retired; ')} of 5 ranks were retired, and {lost[0]}")
holds(seen) if held else bug(seen)
END
