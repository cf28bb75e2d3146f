#!/usr/bin/env bash
# A host is a container, which gets SIGTERM and is started again. It has its machine's boot id still, and a new first process. In a job
# with only --restart, its rank must come back. CONTROL: it gets a new boot id, as a virtual machine does.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(3, listed=3)
job = launch(f"landfall run --hosts hosts --restart -- {SOLVER}")
expect_work_on(range(3))
refuse_logins(2)
tell_to_end(2)
expect(lambda: "as planned" in text(), "the departure")
if CONTROL:
    take_logins_in_a_new_boot(2)
else:
    launch(f"ip netns exec h2 unshare --pid --fork --mount-proc /usr/sbin/sshd -D -E {folder}/sshd2 -f {folder}/sshd2.conf")
expect(lambda: "2.1@" in text() and working_ranks() == 3, "work with the restart", 20)
finish(job)
holds("; ".join(said()))
END
