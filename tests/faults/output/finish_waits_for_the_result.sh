#!/usr/bin/env bash
# The result is printed, but held up on its way: in a stopped agent, behind a reader that pauses for longer than `finish` would try a
# keeper, and on a file server that hangs. The checkpoint must stay meanwhile, and the job must then succeed.
source "$(dirname "$0")/../harness/file_server.sh"
build ../output/teller
QUIET_CLOSE=1 file_server shared
SERVER=$server steps ssh_hosts changing_pool tellers <<'END'
make_pool(3, 3)
job = spawn("landfall run --hosts hosts --restart ./teller >out 2>&1")
need(take_steps(), "no work")
os.kill(agent := agent_of(0), signal.SIGSTOP)
tell()
expect_finish_to_wait("while the result was in a stopped agent")
os.kill(agent, signal.SIGCONT)
expect_all(status_of(job), read("out"), range(3))

start_afresh()
sh("mkfifo pipe")
held = os.open("pipe", os.O_RDWR)
sh("dd if=/dev/zero of=pipe oflag=nonblock bs=4096 2>/dev/null || true")
job = spawn("LANDFALL_PEER_TIMEOUT=1s landfall run -n 2 ./teller >pipe")
tell()
expect_finish_to_wait("while nobody read the result", seconds=8)
reader = spawn("tr -d '\\0' <pipe >out")
status = status_of(job)
os.close(held)
reader.wait()
expect_all(status, read("out"), range(2))

start_afresh()
detach("--restart", "shared/run")
os.kill(int(os.environ["SERVER"]), signal.SIGSTOP)
tell()
expect_finish_to_wait("while the output's server hung")
os.kill(int(os.environ["SERVER"]), signal.SIGCONT)
expect_all(*attach(), range(3))
holds("`finish` waited each time")
END
