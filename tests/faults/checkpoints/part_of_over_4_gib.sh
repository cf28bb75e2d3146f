#!/usr/bin/env bash
# K1, K3. One part of 4 GiB and 8 bytes is saved in memory, and its saver is killed. It needs 13 GiB.
# CONTROL=1: the part has 8 bytes.
# Heavy: it needs 13 GiB.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
bytes=$(((4 << 30) + 8)); control && bytes=8
patience=100 run job.log -n 2 --min-ranks 1 -- ./solver plain parts=1 to=3 every=2 bytes=$bytes kill=0:3
has job.log 'rank 1: restored step 2' && has job.log ""done && holds "the other rank restored it"
bug "$(last job.log 'failed|landfall')"
