#!/usr/bin/env bash
# A job with both levels has a host that gets SIGTERM, and one spare, which takes no logins. The folder must have its last save
# before it fails.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(6, listed=6)
refuse_logins(5)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
tell_to_end(3)
expect(lambda: job.poll() is not None, "the job's end")
step = max(map(int, re.findall(r"took (\d+)", text())))
restored = step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds("; ".join(said()))
END
