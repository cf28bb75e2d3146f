#!/usr/bin/env bash
# V13, I2. In a job without views, landfall retire runs while the keeper's host cannot reach the ranks, for 8 s. It
# must fail, or else the retirement must take effect once the link is back. CONTROL=1: the link is not cut.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3)
keeper = job.keeper()
ranks = job.start()
if not CONTROL:
    partition(ranks)
began = time.monotonic()
threading.Timer(8, partition).start()
done = job.landfall(keeper.host, "retire", "--ranks", "2")
if done.returncode != 0:
    (broken if CONTROL else holds)(f"landfall retire failed: {done.stderr.strip()}")
told = ranks[2].result("replaced", began + 28 - time.monotonic())
receive = ranks[0].post("receive 2 1")
ranks[2].post("send 0 1")
answer = ranks[0].result(receive, 12)
if answer.startswith("ok") or answer == "pending":
    bug(f"landfall retire exited with 0 and printed '{done.stderr.strip()}'. 20 s after the link healed, rank 2's event was {told[:20]}, "
        f"and a receive of its new message gave: {answer}")
holds(f"a receive from the retired rank gave: {answer[:60]}")
END
