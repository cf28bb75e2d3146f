#!/usr/bin/env bash
# A model-made test of running.md: "An outage of up to 26 s therefore ends no rank". A job runs the recovery loop of
# checkpoints.md, with checkpoints in memory, and the switch is out for 20 s. No process is killed. CONTROL: for 10 s.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart", WAVE_STEPS=150)
job.reach("saved 10")
sh(";".join(f"ip link set v{host} nomaster" for host in HOSTS))
time.sleep(10 if CONTROL else 20)
sh(";".join(f"ip link set v{host} master br0" for host in HOSTS))
held, seen = job.outcome(90)
holds(seen) if held else bug(f"{job.text().count('ending with no_keeper')} of 8 ranks ended with no_keeper, and {seen}")
END
