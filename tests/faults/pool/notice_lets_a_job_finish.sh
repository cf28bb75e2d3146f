#!/usr/bin/env bash
# A host gets SIGTERM shortly before the work is done, and the program takes a second to exit after `finish`. Its ranks have 25 s,
# so the job must give 0. CONTROL=1 sends no signal.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
solver = SOLVER.replace("WAVE_HEED=1", "WAVE_STEPS=120 WAVE_LINGER_US=1000000")
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --restart -- {solver}")
expect(lambda: "restored" in text(), "work")
if not CONTROL:
    tell_to_end(1)
    expect(lambda: "draining it" in text(), "the notice")
finish(job, answers(sh(f"env LANDFALL_SIZE=1 {SETTINGS} WAVE_STEPS=120 ./wave")))
holds("; ".join(said())) if text().count("ending with ok") == 3 else bug(f"a rank was cut short: {said()}")
END
