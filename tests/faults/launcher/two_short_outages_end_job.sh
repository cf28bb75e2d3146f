#!/usr/bin/env bash
# A model-made test of "an outage of up to 25 s ends no rank". The launcher's host is cut off for 16 s,
# and 8 s later for another 8 s, which takes TCP's next attempt. CONTROL: only the first outage.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart --min-ranks 2", WAVE_STEPS=290, WAVE_NAP_US=200000, WAVE_SAVE=290, WAVE_QUIET=1)
job.reach("restored")
for pause, outage in [(3, 16)] if CONTROL else [(3, 16), (8, 8)]:
    time.sleep(pause)
    cut_launcher()
    time.sleep(outage)
    heal_launcher()
healed = time.monotonic()
sh(f"ssh {address(0)} true")
while job.wait(0.2) is None and "code 255" not in job.text() and time.monotonic() < healed + 60:
    pass
when = f"{time.monotonic() - healed:.0f} s after the network was back"
held, seen = job.outcome(40)
holds(seen) if held and "view 2" not in job.text() else bug(f"{when}, {seen}")
END
