#!/usr/bin/env bash
# A model-made test. An ordinary user's detached job has had a takeover. An administrator, or a monitor that runs as root,
# then asks for its status on the login host. The user must still be able to abort it. CONTROL: the user asks instead.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
sh("mkdir disk")
make_hosts()
with open("passwd", "a") as users:
    print(f"user:x:1000:1000::{folder}/user:/bin/sh", file=users)
sh("cp -r home user; chown -R 1000 user disk* tmp? scratch; chmod 755 .")
AS_USER = "setpriv --reuid 1000 --regid 1000 --clear-groups"


def command(who: str, words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(f"{who} landfall {words}", shell=True, capture_output=True, text=True, timeout=60)


settings = " ".join(f"{name}={value}" for name, value in {**SMALL, "WAVE_STEPS": 5000}.items())
started = command(AS_USER, f"run --hosts hosts --restart --detach --job-dir disk/run -- env {settings} {folder}/wave")
need(started.returncode == 0, started.stderr)
sh("timeout 30 sh -c 'until grep -qs \"saved 50\" disk0/run/output; do sleep 0.1; done'")
signal_process(0, "supervisor", signal.SIGKILL)
sh("timeout 30 sh -c 'until grep -qs saved disk?/run/output.*; do sleep 0.1; done'")
asked = command(AS_USER if CONTROL else "", "status disk/run")
aborted = command(AS_USER, "abort disk/run")
if aborted.returncode != 0:
    bug(f"root's status gave {asked.returncode}, and the user's abort then said: {aborted.stderr.strip()}")
holds("the user could abort the job")
END
