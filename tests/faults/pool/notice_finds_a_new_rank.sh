#!/usr/bin/env bash
# A drain moves a rank to the only spare, which gets SIGTERM before the new process has made `Checkpoints`. The folder must get the
# last step. In the second job the old process has not even exited by then. The third is so young that no agent has yet looked
# whether it heeds notices.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(6, listed=6)
for linger_us, age in ((0, 12), (2_000_000, 12), (2_000_000, 1)):
    sh("rm -rf job job.log saves")
    job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- env WAVE_LINGER_US={linger_us} {BOTH_LEVELS}")
    expect(lambda: f"took {age}" in text(), "work")
    Path("hold-view").touch()
    drain = begin("drain", [1])
    expect(lambda: "held before" in text(), "the new process")
    if not linger_us:
        succeed(drain)
    tell_to_end(5)
    expect(lambda: f"{address(5)} has been told" in text() or job.poll() is not None, "the notice")
    time.sleep(0.5)
    Path("hold-view").unlink()
    expect(lambda: job.poll() is not None, "the job's end", 60)
    drain.wait()
    step, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
    if job.returncode == 0 or restored < step:
        bug(f"the job gave {job.returncode}, and the folder has step {restored} of {step}: {said()}")
holds("; ".join(said()))
END
