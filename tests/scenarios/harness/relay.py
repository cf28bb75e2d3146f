"""Puts the scenario itself between its ranks, as a transparent TCP proxy on the router."""

import contextlib
import socket
from collections.abc import Callable
from threading import Thread

from scenarios.harness.job import PORT
from scenarios.harness.network import ROUTER_ADDRESS, nft

RELAY_PORT = 9000
SO_ORIGINAL_DST = 80


def intercept_calls(take: Callable[[socket.socket, str], None], match: str = "") -> None:
    """Gives each call to a rank's port to `take`, on a new thread, with the address dialled."""
    listener = socket.create_server((ROUTER_ADDRESS, RELAY_PORT), backlog=1024)
    nft(
        "add table ip relay",
        "add chain ip relay calls { type nat hook prerouting priority -100; }",
        f"add rule ip relay calls {match} tcp dport {PORT} dnat to {ROUTER_ADDRESS}:{RELAY_PORT}",
    )

    def hand_over(caller: socket.socket) -> None:
        with contextlib.suppress(OSError):
            dialled = caller.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
            take(caller, socket.inet_ntoa(dialled[4:8]))

    def serve() -> None:
        while True:
            Thread(target=hand_over, args=listener.accept()[:1]).start()

    Thread(target=serve).start()
