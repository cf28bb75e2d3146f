#!/usr/bin/env bash
# Nobody reads a job's output, so a rank's lines stay on its host. Saves must go on all the same. If that host is then lost, the job
# must say so, give 1 and keep its checkpoint. CONTROL: the output is read before the loss, so the job must give 0.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(3, 3)
sh("mkfifo pipe")
held = os.open("pipe", os.O_RDWR)
sh("dd if=/dev/zero of=pipe oflag=nonblock bs=4096 2>/dev/null || true")
print_in_each_step(5)
Path("filler").write_text(("0" * 1023 + "\n") * 256)  # As much as the supervisor takes from a rank.
job = spawn("landfall run --hosts hosts --min-ranks 2 --stage a sh -c 'cat filler; exec ./teller' >pipe 2>errors")
if not take_steps():
    bug("saves stop while nobody reads the output")
print_in_each_step(0)
need(take_steps(), "the job has stopped")
is_control = os.environ.get("CONTROL") == "1"
if is_control:
    reader = spawn("exec cat pipe >out")
    need(within(20, lambda: lost_lines(read("out"), range(3)) == 0), "the lines have not come")
    power_off(2)
else:
    power_off(2)
    reader = spawn("exec cat pipe >out")
need(take_steps(10), "the job has not gone on")
end()
status = status_of(job, 60)
os.close(held)
status_of(reader)
if lost_lines(read("out"), [2]) == 0:
    expect_all(status, read("out"), range(3))
    need(is_control, "no line has stayed on the host")
    holds("every line was printed")
expect_failure("lines of saved steps are lost", status)
if "rank 2 printed before a save" not in read("errors"):
    bug(f"the job does not name the cause: {words_in(read('errors'))}")
holds("the job failed, and kept its checkpoint")
END
