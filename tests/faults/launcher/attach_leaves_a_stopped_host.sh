#!/usr/bin/env bash
# The job's processes on its first host are stopped for good, but that takes logins. Another takes over, and the job ends. `attach`
# must give its status.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
detach("--min-ranks 2")
follower = spawn("exec landfall attach job >attached.txt 2>&1")
time.sleep(1)
for pid in pids(0):
    if read(f"/proc/{pid}/comm") == "teller\n" or re.search(r"\0run\0|\0supervisor\0", read(f"/proc/{pid}/cmdline")):
        os.kill(pid, signal.SIGSTOP)
time.sleep(1)
need(take_steps(seconds=40), "the job has not resumed")
end()
need(within(30, lambda: read("disk2/run/status") == "0\n"), "the job has not ended")
expect_all(status_of(follower, 25), read("attached.txt"), [1])
holds("attach gave 0")
END
