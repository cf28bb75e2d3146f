#!/usr/bin/env bash
# A rank crashes, and its core dump waits for a file server until the keeper has retired it. It must be restarted on its host, and not
# take the spare, and the signal be named. CONTROL: the server answers.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
if Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|/@":
    note("this machine writes no core into the working folder, so the dump cannot be slowed")
sh("mkdir cores cores.disk")
server = subprocess.Popen(["/usr/bin/python3", Path(os.environ["PYTHONPATH"], "checkpoints/file_server.py"), folder / "cores.disk", folder / "cores"])
expect(lambda: os.path.ismount("cores"), "the mount")
make_pool(4, listed=4)
Path("rank").write_text(f'[ "$LANDFALL_RANK$LANDFALL_RESTARTED" != 1 ] || {{ ulimit -c unlimited; cd cores; }}; exec env {SETTINGS} WAVE_NAP_US=60000 WAVE_SAVE=5 {folder}/wave')
job = launch("landfall run --hosts hosts --restart --spare-hosts 1 -- sh rank")
expect(lambda: "saved 5" in text(), "a save")
rank = solvers(1)[0]
os.kill(rank, signal.SIGSTOP)  # Or it could be waiting for the server itself, and never take the signal.
expect(lambda: ") T " in Path(f"/proc/{rank}/stat").read_text(), "the stop")
if not CONTROL:
    server.send_signal(signal.SIGSTOP)
os.kill(rank, signal.SIGSEGV)
os.kill(rank, signal.SIGCONT)
expect(lambda: "1.1@" in text(), "a view with the next process", 20)
server.send_signal(signal.SIGCONT)
if said() != ["rank 1 was ended by SIGSEGV; restarting it (9 restarts left)"]:
    bug(f"the launcher said {said()}")
holds(said()[0])
END
