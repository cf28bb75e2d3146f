#!/usr/bin/env bash
# A job with both levels has one spare, which a drain has taken when another host gets SIGTERM. The folder must have the last save
# before the job fails.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(8, listed=8)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
Path("hold-join").touch()
drain = begin("drain", [2])
expect(lambda: solvers(7), "a successor on the spare")
tell_to_end(3)
expect(lambda: "as planned" in text() or job.poll() is not None, "the departure")
step = max(map(int, re.findall(r"took (\d+)", text())))
Path("hold-join").unlink()
expect(lambda: job.poll() is not None, "the job's end")
drain.wait()
step = max(step, *map(int, re.findall(r"saved (\d+)", text())))
restored = step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds("; ".join(said()))
END
