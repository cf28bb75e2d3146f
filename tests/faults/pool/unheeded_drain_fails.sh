#!/usr/bin/env bash
# The program ignores its notice. A drain that ends before its next save fails, says why, and leaves the job and its spare as they were.
# A longer one is done at that save.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
solver = SOLVER.replace("WAVE_HEED=1", "WAVE_SAVE=150").replace("STEPS=1000", "STEPS=170")
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {solver}")
expect(lambda: "restored" in text(), "the first view")
fail(begin("drain", [1], "--within 3"), "has not saved a checkpoint since its notice")
expect(lambda: not solvers(3), "the successor's end")
need("step 150 digest" not in text(), "the program has saved too soon")
if "view 2" in text() or not solvers(1):
    bug(f"the failed drain changed the job: {said()}")
succeed(begin("drain", [1]))
power_off(1)
truth = answers(sh(f"env LANDFALL_SIZE=1 {solver} ".replace("NAP_US=60000", "NAP_US=0")))
if job.wait(60) != 0 or answers(text()) != truth or "restored state 1 step 150" not in text():
    bug(f"the job gave {job.returncode} and {answers(text())}: {said()}")
holds("; ".join(said()))
END
