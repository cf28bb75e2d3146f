#!/usr/bin/env bash
# V7, and views.md, "can wait longer by as much as that silence lasted": a model-made test. Rank 1 is paused four times for 1.6 s
# (control: it is not), so that no silence exceeds 2.6 s. 2 s later, rank 2's host is lost. The view is due after 8.7 s and one
# silence, and gets 12 s. WHOLE=SECONDS: instead, the whole job is stopped once, for that long.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
paused, pauses = ([keeper, *ranks], [float(os.environ["WHOLE"])]) if "WHOLE" in os.environ else ([ranks[1]], [1.6] * 4)
for seconds in [] if CONTROL else pauses:
    sleep(1)
    for process in paused: process.stop()
    sleep(seconds)
    for process in paused: process.resume()
sleep(2)
partition([*ranks[:2], *job.keeper_hosts])
began = time.monotonic()
together(ranks[:2], "receive 2 5")
answer = must(ranks[:2], "view", 20)[0]
took = time.monotonic() - began
(bug if took > 12 else holds)(f"the view '{answer}' came {took:.1f} s after the host was lost")
END
