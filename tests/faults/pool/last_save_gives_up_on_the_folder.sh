#!/usr/bin/env bash
# A model-made test. All hosts of a job with both levels have SIGTERM, and its folder is full for the first 2 s.
# The job's last save must still reach the folder.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
sh("mkdir saves; mount -t tmpfs -o size=8m disk saves")
make_pool(4, listed=3)
job = launch(f"landfall run --job-dir job --hosts hosts --restart -- {BOTH_LEVELS}")
expect(lambda: "took 25" in text(), "work after the second save")
if not CONTROL:
    sh("cat /dev/zero >saves/ballast 2>/dev/null || true")
for pid in [agent_of(host) for host in range(3)]:
    os.kill(pid, signal.SIGTERM)
time.sleep(2)
sh("rm -f saves/ballast")
expect(lambda: job.poll() is not None, "the job's end")
taken, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
if job.returncode == 0 or restored < 25:
    bug(f"the job took {taken} steps and gave {job.returncode}, and the folder has step {restored}")
holds(f"the folder has step {restored}")
END
