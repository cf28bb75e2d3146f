#!/usr/bin/env bash
# The launcher's reader pauses for 6 s, and the pipe of a rank fills. Meanwhile its host is drained, and the rank has lines in its buffer
# that it can flush only at its exit. The job may give 0 only with every line. CONTROL: the reader does not pause.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(3, 3)
sh("mkfifo pipe")
reader = spawn("exec cat pipe >out")
Path("rank").write_text(f"""cd {folder}
    [ $LANDFALL_RANK != 2 ] || {{ until [ -e chat ]; do sleep 0.05; done; seq -f chat%0200g 4000; }} &
    MANNER=buffered exec {TELLER}""")
print_in_each_step(1)
job = spawn(f"exec landfall run --hosts hosts --job-dir job --min-ranks 1 -- sh {folder}/rank >pipe 2>job.log")
need(take_steps(), "the job takes no steps")
print_in_each_step(0)
need(take_steps(), "the job takes no steps")
if not CONTROL:
    reader.send_signal(signal.SIGSTOP)
Path("chat").touch()
time.sleep(1)
drain = begin("drain", [2])
time.sleep(5)
reader.send_signal(signal.SIGCONT)
succeed(drain)
end()
status = status_of(job)
status_of(reader, 5)
lost = lost_lines(read("out"), [2])
if status == 0 and lost:
    bug(f"the drain and the job gave 0, and {lost} lines of the drained rank are lost: {said()}")
holds("every line is left")
END
