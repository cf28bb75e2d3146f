#!/usr/bin/env bash
# A model-made test. A detached job lists its hosts by name, and then each lookup begins to take 4 s. Commands must still reach the job,
# and a takeover must wait for no name. CONTROL: lookups stay quick.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
import socket
import threading

sh("""printf 'nameserver 198.18.7.250\noptions timeout:9\n' >resolv.conf; echo 'hosts: files dns' >nsswitch.conf
      for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done""")
make_pool(4, listed=4)
Path("hosts").write_text("node[0-3]\n")
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind((LAUNCHER, 53))
delay = 0


def serve_names() -> None:
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        name = re.fullmatch(rb"\x05node(\d)\0\0\x01\0\x01", question)
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address(int(name[1]))) if name else b""
        reply = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(name)]) + bytes(4) + question + record
        threading.Timer(delay, server.sendto, [reply, asker]).start()


threading.Thread(target=serve_names, daemon=True).start()
sh(f"landfall run --detach --job-dir job --hosts hosts --min-ranks 2 -- {SOLVER}")
launch("landfall attach job")
expect_work_on(range(4))
delay = 0 if CONTROL else 4
if launch("landfall retire job --ranks 3").wait() != 0:
    bug(f"the keeper was not reached: {said()[-1]}")
drain = launch("landfall drain job node0 --within 40s")
expect(lambda: not solvers(0), "the drain", 20)
expect(lambda: "has taken over" in text() or drain.poll(), "the takeover", 4)
expect(lambda: drain.poll() == 0, "the drain's success", 20)
expect_work_on([1, 2])
holds("the host was drained")
END
