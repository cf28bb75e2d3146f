#!/usr/bin/env bash
# All hosts of a detached job lose power. `attach` cannot tell the status, but must print the output: from a shared folder while they
# are down, and from their own disks once they are back.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(3)
for job_dir, asked in ("shared", "shared"), ("disk/run", "job"):
    start_afresh()
    print_in_each_step(1)
    detach("--min-ranks 2", job_dir)
    print_in_each_step(0)
    time.sleep(1)
    for host in range(3):
        power_off(host)
        sh(f"ip link set v{host} master br0")
    if asked == "job":
        for host in range(3):
            start_sshd(host)
    status, text = attach(asked)
    if status != 255 or lost_lines(text, range(3)):
        bug(f"attach gave {status}, and lacks {lost_lines(text, range(3))} lines: {words_in(text)}")
    if asked != "job":
        for host in range(3):
            start_sshd(host)
holds("it printed every line, and gave 255")
END
