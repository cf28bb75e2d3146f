# Under `run --hosts`, a dead rank was not noticed while its ssh lived

**Found by.** Two model-made tests of the launcher, on real processes, the second with a real sshd.

**How it showed.** A killed rank was neither named nor restarted in three cases. No output was lost and no answer was wrong.

| Case | Why ssh lived on |
|---|---|
| The launcher's reader has paused | It writes out what it holds before it exits |
| `ControlMaster auto` in the user's settings | A master waits for its last client |
| The rank's script starts a daemon that keeps the output | sshd closes the channel only at the end of the output |

**Cause.** The launcher learned of a remote rank's end only from the exit of ssh.

**Fix.** A shell around the keeper closes both streams with a line that has the exit code, which the relay keeps out of the output. Once both lines have come, so has all of the
rank's output. If ssh is still there a second later, the rank counts as ended and ssh is left running, since it may carry other ranks.

With a paused reader those lines wait behind the output, and ssh has no other way back. So when a rank's pipe has been full and still for a second, the launcher starts
a second command on its host, which answers once the rank's process is gone. The pipe is then emptied into memory, from where the relay prints in order. ssh exits as
usual, so the ranks' cues still come before the exit code. A wrong answer costs only memory: it never ends or restarts a rank.

**Not taken.**

| Option | Why not |
|---|---|
| `-o ControlPath=none` | Sites with a second factor depend on a master, and a command of the user's own would stay as it was |
| Silence the keeper's "Killed" | It mends only a stand-in for ssh |
| End ssh | That drops the output which it holds, and a master's other ranks |
| Read on without asking | A live rank fills any buffer |
| Enlarge the pipe | 1 MiB is the limit, and the window of ssh is 2 MiB |
| Trust the surveys | They need `--restart`, and a rank that has joined |

**Test.** `RemoteEnd.*`. With Debian's sshd, each of the three cases now restarts the rank, and three kills behind a paused reader lost no line.

**Cost.** The launcher looks at each remote rank's pipes once a second. A rank whose output has stalled gets one more connection, at eight a second for the
whole job, so among 1,000 stalled ranks it can take two minutes until the last is asked. Up to 256 MiB of dead ranks' output wait in memory, and beyond that an end
is seen only when the reader goes on.

## What the first fix broke

A model-made test found three regressions.

- Behind `ssh -tt` the last lines appeared in the output, for their carriage returns (`RemoteEnd.LeavesNoLineBehindATerminal`).
- The last line named only the launch. Where CMD hands its descriptors on and is killed, the old process says farewell after the restart has begun. That ended the healthy restart,
  whose own farewell ended the next, until none was left. The line now has the number of the restart (`RemoteEnd.OfAnEarlierProcessIsNotTakenForItsRestarts`).
- A CMD with work to do after ssh, such as fetching results, was killed when the job ended, and the job succeeded. A job that succeeds now waits for it and takes its code, as the release did,
  and says so after 10 s. That also waits for a daemon that keeps the output. The CMD of a failed process gets 10 s (`RemoteEnd.LeavesTheCommandTimeForWorkOfItsOwnAndHeedsItsCode`).
