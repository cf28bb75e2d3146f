#!/usr/bin/env bash
# `landfall run --detach` is interrupted while it waits for the join. It must say that the job may be running.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(2, 2)
job = spawn("exec landfall run --detach --job-dir run --hosts hosts -- sh -c 'touch loading; sleep 30' 2>errors.log")
need(within(20, Path("loading").exists), "no rank has started")
job.terminate()
seen = f"status {status_of(job)}, and it said {read('errors.log')!r}"
holds(seen) if job.returncode == -signal.SIGTERM and "may be running" in seen else bug(seen)
END
