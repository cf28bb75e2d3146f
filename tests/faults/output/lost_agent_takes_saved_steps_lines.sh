#!/usr/bin/env bash
# An agent is stopped while its rank prints and saves, and its host is then lost. The job goes on from the last save, and must give 0
# with the lines of all saved steps. That holds over ssh, and for a detached job.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
for is_detached in False, True:
    start_afresh()
    print_in_each_step(1)
    if is_detached:
        Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(3)))
        detach("--min-ranks 2")
    else:
        job = spawn("landfall run --hosts hosts --min-ranks 2 ./teller >out 2>&1")
        need(take_steps(), "no work")
    host = 2 if is_detached else 3
    printer = process_of(host)
    os.kill(agent_of(host), signal.SIGSTOP)
    take_steps(10, seconds=2)
    saved = int(read("step"))
    power_off(host)
    need(take_steps(10), "the job has not gone on")
    end()
    status, text = attach() if is_detached else (status_of(job, 60), read("out"))
    expect_all(status, text, range(2))
    if lost := sum(f"line {printer} {step + 1} " not in text for step in range(saved)):
        bug(f"status 0, and {lost} lines of saved steps are lost")
holds("both jobs have the lines of all saved steps")
END
