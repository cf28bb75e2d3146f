#!/usr/bin/env bash
# Each of a script's two stages is changed: the first grows and has a host drained, and the second must begin on the hosts and ranks
# with which the first has ended. It then has a host drained too, whose successor passes over the first stage.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=2)
first = SOLVER.replace("STEPS=1000", "STEPS=900").replace("env", "env LANDFALL_STAGE=first")
Path("first").mkdir()  # So that it has a `hurry` of its own.
Path("script").write_text(f"(cd first && {first}) && {SOLVER.replace('env', 'env LANDFALL_STAGE=second')}")
job = launch("landfall run --job-dir job --hosts hosts --max-ranks 4 -- sh script")
expect_work_on([0, 1])
succeed(begin("add", [2, 3]))
expect_work_on(range(4))
succeed(begin("add", [4]))
succeed(begin("drain", [0]))
power_off(0)
expect_work_on([1, 2, 3, 4])
need("RESULT" not in text(), "the first stage has ended too soon")
Path("first/hurry").touch()
expect(lambda: text().count("view 1 members") == 2 + 4, "the second stage on four ranks")
switch_on(0)
succeed(begin("add", [0]))
succeed(begin("drain", [2]))
power_off(2)
finish(job, answers(sh(f"env LANDFALL_SIZE=1 {SETTINGS} WAVE_STEPS=900 ./wave")))
holds("; ".join(said())) if text().count("RESULT") == 8 else bug(f"some results are missing: {said()}")
END
