"""The library's numbers, as the programs record them."""

import enum


class Code(enum.IntEnum):
    """As in landfall/error_codes.h, where they never change."""

    ok = 0
    peer_lost = 1
    peer_left = 2
    replaced = 3
    too_large = 4
    rejected = 5
    cancelled = 6
    revoked = 7
    closed = 8
    no_room = 9
    invalid_argument = 10


class Delivery(enum.IntEnum):
    delivered = 0
    not_delivered = 1
    unknown = 2
