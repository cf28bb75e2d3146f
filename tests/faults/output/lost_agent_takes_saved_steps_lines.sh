#!/usr/bin/env bash
# An agent is stopped while its rank prints and saves, and is then killed. The job goes on from the last save. Either the lines of
# the saved steps are there, or the job must not give 0.
# Known issue: status 0, with the result, and [0-9]+ lines are lost
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(3, 3)
print_in_each_step(1)
job = spawn("landfall run --hosts hosts --min-ranks 2 ./teller >out 2>&1")
need(take_steps(), "no work")
os.kill(agent := agent_of(2), signal.SIGSTOP)
take_steps(10, seconds=2)
power_off(2)
need(take_steps(10), "the job has not gone on")
end()
if (status := status_of(job, 60)) == 0:
    expect_all(status, read("out"), [2])
holds(f"the job gave {status}")
END
