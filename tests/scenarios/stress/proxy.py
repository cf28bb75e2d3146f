"""A proxy between the ranks that knows the wire format, so that it can aim at single frames."""

import collections
import contextlib
import functools
import json
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from threading import Thread
from types import SimpleNamespace

from scenarios.harness.job import PORT
from scenarios.harness.relay import intercept_calls
from scenarios.harness.system import MIB, shell
from scenarios.harness.verdict import expect


@functools.cache
def wire() -> SimpleNamespace:
    """The sizes, offsets and numbers that wire_layout.cpp prints."""
    return SimpleNamespace(**json.loads(shell("stress_wire_layout")))


def name_of(frame: bytearray) -> str:
    return next(
        (name for name, number in wire().frame_types.items() if number == frame[0]), "other"
    )


def _crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [entry >> 1 ^ 0x82F63B78 * (entry & 1) for entry in table]
    return table


_CRC32C = _crc32c_table()


def position_of(header: bytearray) -> int:
    """What was mixed into the header's checksum. It rises by one for each frame."""
    crc = 0xFFFFFFFF
    for byte in header[:-4]:
        crc = _CRC32C[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF ^ int.from_bytes(header[-4:], "little")


@dataclass(eq=False)
class Way:
    """One direction of one connection."""

    sender: str  # Its address.
    source: socket.socket
    sink: socket.socket
    is_from_dialler: bool
    incarnation: bytes = b""  # The sender's, once it has greeted.
    opening: bytearray = field(default_factory=bytearray)  # About its first MiB, if recorded.
    opening_frames: collections.Counter[str] = field(default_factory=collections.Counter)


# Returns the bytes to pass on in place of a frame, or None to reset the connection.
Edit = Callable[[Way, bytearray], bytearray | None]


class Proxy:
    def __init__(self, edit: Edit = lambda _, frame: frame, records: bool = False) -> None:
        self._edit, self._records = edit, records
        self.ways: list[Way] = []
        intercept_calls(self._connect)

    def _connect(self, caller: socket.socket, target: str) -> None:
        if not (knock := caller.recv(1)):
            return
        callee = socket.create_connection((target, PORT), 1)
        callee.sendall(knock)
        callee.settimeout(None)
        there = Way(caller.getpeername()[0], caller, callee, True, opening=bytearray(knock))
        for way in there, Way(target, callee, caller, False):
            way.sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.ways.append(way)
            Thread(target=self._pump, args=[way]).start()

    def _is_recording(self, way: Way) -> bool:
        return self._records and way.is_from_dialler and len(way.opening) < MIB

    def _read(self, way: Way, size: int) -> bytearray:
        data = bytearray(way.source.recv(size, socket.MSG_WAITALL) if size else b"")
        if len(data) < size:
            raise ConnectionError
        if self._is_recording(way):
            way.opening += data
        return data

    def _pump(self, way: Way) -> None:
        with contextlib.suppress(OSError):
            if self._pass_handshake(way):
                self._pass_frames(way)
                return self._reset(way)
            while data := way.source.recv(65536):
                way.sink.sendall(data)
        with contextlib.suppress(OSError):
            way.sink.shutdown(socket.SHUT_WR)

    def _pass_handshake(self, way: Way) -> bool:
        """Returns whether frames follow."""
        if not way.is_from_dialler:
            way.sink.sendall(self._read(way, wire().challenge_bytes))
        greeting = self._read(way, wire().greeting_bytes)
        way.incarnation = bytes(greeting[:8])
        way.sink.sendall(greeting)
        if greeting[wire().purpose_offset] not in wire().purposes_with_frames:
            return False
        way.sink.sendall(
            self._read(way, *struct.unpack_from("I", greeting, wire().report_size_offset))
        )
        return True

    def _pass_frames(self, way: Way) -> None:
        """Until the edit asks for a reset."""
        due = None
        while True:
            frame = self._read(way, wire().header_bytes)
            position = position_of(frame)
            if not expect(due in (None, position), "the proxy has lost step"):
                raise ConnectionError
            due = (position + 1) % 2**32
            if frame[0] in wire().types_with_payload:
                frame += self._read(
                    way, *struct.unpack_from("Q", frame, wire().payload_size_offset)
                )
            if self._is_recording(way):
                way.opening_frames[name_of(frame)] += 1
            if (edited := self._edit(way, frame)) is None:
                return
            way.sink.sendall(edited)

    @staticmethod
    def _reset(way: Way) -> None:
        for end in way.source, way.sink:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            end.shutdown(socket.SHUT_RD)  # This wakes the other direction's thread.
            end.close()
