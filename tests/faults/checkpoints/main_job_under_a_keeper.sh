#!/usr/bin/env bash
# 64 hosts replay a seismic graph under `landfall keeper`. A rank is killed, another is paused, and the keeper is cut off with
# 24 hosts for 45 s. The job must lose no checkpoint and no other rank, and end with the digest of a run on one rank.
# Heavy: 64 hosts, for about three minutes
# shellcheck disable=SC2034  # The harness reads it.
limit=600
source "$(dirname "$0")/../harness/base.sh"
steps main_job <<'END'
make_cluster()
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_HOSTS="hosts", LANDFALL_SECRET_FILE="secret", LANDFALL_SIZE=str(SIZE), LANDFALL_JOB_ID="job",
                  LANDFALL_KEEPER=f"{LAUNCHER}:7100")
launch("landfall keeper --port 7100")
ranks = {rank: launch(f"ip netns exec h{rank} {REPLAY}", LANDFALL_RANK=str(rank)) for rank in range(SIZE)}
judge([process for rank, process in ranks.items() if CONTROL or rank not in (KILLED, PAUSED)], cut_seconds=45)
END
