#!/usr/bin/env bash
# A host of two ranks gets SIGTERM in a job that has only --restart. They leave at a save, and each is restarted once, but not
# before the host has rebooted. They used to be drained again and again. No rank may log the departure as a loss.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_hosts()
job = launch(f"landfall run --job-dir job --hosts hosts -n 6 --restart -- {SOLVER}")
expect(lambda: working_ranks() == 6, "the first view")
first_agent = agent_of(0)
tell_to_end(0)
expect(lambda: "has not rebooted" in text(), "a try of the host")
if "0.1@0" in text():
    bug("the ranks are back on a host that is about to be switched off")
refuse_logins(0)
take_logins_in_a_new_boot(0)
expect(lambda: "0.1@0 1.1@0" in text() and working_ranks() == 6, "a view with both restarts")
time.sleep(2)
if first_agent in pids(0) or text().count("restarting it") != 2 or "lost rank" in text():
    bug(f"the launcher said {said()}, and the ranks {re.findall('lost rank.*', text())[:2]}")
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
