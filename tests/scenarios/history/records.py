"""The layout of record.hpp."""

import ctypes
import enum
from ctypes import c_int64, c_uint8, c_uint16, c_uint32, c_uint64
from typing import Any


class Kind(enum.IntEnum):
    SEND = 1
    RECEIVE = 2
    MESSAGE = 3
    SUBSCRIPTION = 5
    DRAIN = 7
    CANCEL = 8
    EVENT = 11
    BARRIER = 12
    ALLREDUCE = 13


def _fields(kind: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, kind) for name in names.split()]


class Record(ctypes.Structure):
    _fields_ = (
        *_fields(c_uint8, "kind flags code delivery completions event"),
        ("flaws", c_uint16),
        *_fields(c_uint32, "channel peer"),
        *_fields(c_uint64, "ranks tag detail size size_got"),
        *_fields(c_int64, "called_at returned_at queued_at ready_at"),
        *_fields(c_uint64, "queue_place payload_id"),
        *_fields(c_uint32, "refers_to priority"),
        ("rest", c_uint64 * 2),
    )


class Header(ctypes.Structure):
    _fields_ = (
        *_fields(c_int64, "must_close started_at joined_at records jobs_pushed jobs_run"),
        *_fields(c_int64, "close_began_at close_ended_at finished_at generation rank early_peak"),
        ("rest", c_int64 * 20),
    )


class Control(ctypes.Structure):
    _fields_ = _fields(c_int64, "slot is_quiet")
