#!/usr/bin/env bash
# A host gets SIGTERM in a job whose only recovery is one spare. That is cut off for 4 s just as the rank's next process starts there.
# The rank must still move, and no step be taken twice. CONTROL: there is no cut.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
Path("rank").write_text(f'[ -z "$LANDFALL_SUCCESSOR" ] || {{ touch started; until [ -e cut ]; do sleep 0.1; done; }}; exec {SOLVER}')
job = launch("landfall run --hosts hosts --spare-hosts 1 -- sh rank")
expect_work_on(range(3))
time.sleep(2)
tell_to_end(1)
expect(Path("started").exists, "the next process")
if not CONTROL:
    sh("ip link set v3 nomaster; sleep 4; ip link set v3 master br0")
Path("cut").touch()
expect(lambda: job.poll() is not None or (solvers(3) and not solvers(1) and working_ranks() == 3), "the move")
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
