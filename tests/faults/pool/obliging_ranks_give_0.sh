#!/usr/bin/env bash
# A model-made test. Every host gets SIGTERM, so the job is to save and fail. A second signal comes before its program saves, and its
# ranks exit with 0 when they get that, as servers do. The work is not done, so the job must fail all the same.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
solver = SOLVER.replace("WAVE_HEED=1", "WAVE_HEED=0")
Path("obliging").write_text(f"trap 'exit 0' TERM; {solver} & wait; sleep 5")
make_pool(4, listed=4)
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 1 --stage solve -- sh {folder}/obliging")
expect(lambda: text().count("restored state") == 4, "work")
agents = [agent_of(host) for host in range(4)]
for pid in agents:
    os.kill(pid, signal.SIGTERM)
expect(lambda: "saves and then fails" in text(), "the plan to end")
time.sleep(1.5)  # An earlier one would count as the first.
for pid in agents:
    os.kill(pid, signal.SIGTERM)
expect(lambda: job.poll() is not None, "the job's end")
need("RESULT" not in text(), "the job has done its work")
if job.returncode == 0:
    bug(f"the job gave 0 with no result: {said()[-3:]}")
holds(f"the job gave {job.returncode}: {said()[-1]}")
END
