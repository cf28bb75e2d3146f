#!/usr/bin/env bash
# I11. `landfall run -n 3` starts a wrapper that, like a container, has its own process ids and a clean environment.
# The ranks must be one job, or the job must fail. CONTROL=1: the wrapper only clears the environment.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build particles
scenario <<'END'
container = [] if CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"]
job = run("job", Host(), "-n", "3", "--stage", "solve", "--", *container, "env", "-i", "FINISH=1", "./particles", "", "2")
need(until(lambda: job.status() is not None, 60), "the job did not end")
sleep(0.3)
joined = sorted(said(job, "joined as"))
need(joined or said(job, "gives up"), f"the program did not start: {job.lines[-3:]}")
if job.status() == 0 and joined != [f"joined as {rank} of 3" for rank in range(3)]:
    bug(f"the job exited with 0, and its three processes {joined}; the launcher said {said(job, '^landfall')}")
holds(f"the job exited with {job.status()}: {(joined or said(job, 'gives up'))[0][:150]}")
END
