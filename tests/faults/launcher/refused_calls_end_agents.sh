#!/usr/bin/env bash
# A model-made test. For 3 s the agents of a detached job get no thread, as at the user's process limit. And all the while they get no
# pidfd, as in some sandboxes, while a stopped rank has to be killed. No agent may end. CONTROL: nothing is refused.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=3)
sh(f"landfall run --detach --job-dir job --hosts hosts --restart -- {SOLVER}")
job = launch("landfall attach job")
expect_work_on(range(3))
agents = [agent_of(host) for host in (1, 2)]


def refuse(calls: str, error: str) -> Process:
    injection = "" if CONTROL else f"-e inject={calls}:error={error}"
    return launch(f"strace -q -o refused -e trace={calls} {injection} -p {agents[0]} -p {agents[1]}")


tracer = refuse("clone,clone3", "EAGAIN")
time.sleep(3)
tracer.terminate()
tracer.wait()
need("clone" in Path("refused").read_text(), "no agent has wanted a thread")
if not all(Path(f"/proc/{agent}").exists() for agent in agents):
    bug("an agent has ended for lack of a thread")
tracer = refuse("pidfd_open", "ENOSYS")
os.kill(solvers(1)[0], signal.SIGSTOP)
expect(lambda: "restarting it" in text() and "view 2" in text(), "the restart")
expect_work_on(range(3))
if agents != [agent_of(host) for host in (1, 2)]:
    bug("an agent has ended for lack of a pidfd")
tracer.terminate()
finish(job)
holds("no agent has ended")
END
