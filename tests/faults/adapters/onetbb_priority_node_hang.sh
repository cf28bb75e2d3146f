#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# A thread that waits inside a flow graph node with a priority must get its AtOnce callback. With CONTROL=1 the node has none.
source "$(dirname "$0")/../harness/runtimes.sh"
[ "$CONTROL" = 1 ] && where=plain || where=priority
arena_waits $where 8
