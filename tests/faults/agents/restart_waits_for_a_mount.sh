#!/usr/bin/env bash
# A host reboots, and takes logins 6 s before it has mounted the working folder. One restart must wait for that.
# CONTROL: the folder is there at once.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(3, listed=3)
sh("mkdir -p mount/run; ln -s ../../hurry mount/run/hurry")
job = launch(f"env -C mount/run landfall run --hosts {folder}/hosts --restart --max-restarts 1 -- {BOTH_LEVELS}")
expect_work_on(range(3))
refuse_logins(2)
os.kill(agent_of(2), signal.SIGKILL)
sh(f"ip netns exec h2 sh -ec 'mount -t tmpfs none mount; exec /usr/sbin/sshd -E {folder}/sshd2 -f {folder}/sshd2.conf'")
if not CONTROL:
    expect(lambda: "working folder" in text(), "a start without the folder")
    time.sleep(6)
sh(f"nsenter -t $(pgrep -f '^sshd: .*sshd2.conf') -m umount {folder}/mount")
expect(lambda: "2.1@" in text() and working_ranks() == 3, "work with the restart", 20)
finish(job)
holds("; ".join(said()))
END
