"""As sshd's ForceCommand: once the login ends, it signals all that this has started.

So does logind with KillUserProcesses=yes.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

sshd, mark = os.getppid(), f"LOGIN={os.getpid()}"
command = subprocess.Popen(["env", mark, "sh", "-c", os.environ["SSH_ORIGINAL_COMMAND"]])
os.closerange(0, 3)
while command.poll() is None and os.getppid() == sshd:
    time.sleep(0.02)
if os.fork() == 0:
    time.sleep(0.2)
    for path in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if mark.encode() in path.read_bytes().split(b"\0"):
                for number in signal.SIGTERM, signal.SIGCONT, signal.SIGHUP:
                    os.kill(int(path.parent.name), number)
os._exit(command.poll() or 0)
