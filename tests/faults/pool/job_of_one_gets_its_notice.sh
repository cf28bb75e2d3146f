#!/usr/bin/env bash
# A job of one rank keeps a folder, and its agent gets SIGTERM. It must save before it fails, so that the next job repeats no step.
# With CONTROL=1 the job has two ranks on that host.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(1, listed=0)
Path("hosts").write_text(f"{address(0)} slots={2 if CONTROL else 1}\n")
solver = SOLVER.replace("env", f"env WAVE_FOLDER={folder}/saves")
job = launch(f"landfall run --job-dir job --hosts hosts --restart -- {solver}")
work_a_while()
tell_to_end(0)
expect(job.poll, "the job's failure", 20)
finish(launch(f"landfall run -n 2 -- {solver}"))
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
