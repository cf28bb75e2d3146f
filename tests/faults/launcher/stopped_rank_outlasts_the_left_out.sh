#!/usr/bin/env bash
# A model-made test. Under `--min-ranks 1`, as in the Slurm recipe, rank 2 of a program without views is stopped for good. The
# others lose it, fail and are left out. The launcher must then end the job, and not with 0. CONTROL: no `--min-ranks`.
source "$(dirname "$0")/../harness/hosts.sh"
build program
export LANDFALL_PEER_TIMEOUT=2 STEPS=1000
control && options=() || options=(--min-ranks 1)
start log -n 3 "${options[@]}" -- ./program steps
expect log 'step 0 is done'
within 10 test -s joined.2 && kill -s STOP "$(<joined.2)" || broken "rank 2 was not stopped"
within 30 gone "$(<joined.0)" && within 30 gone "$(<joined.1)" || broken "the others did not fail"
within 15 gone $job || bug "15 s after the others have failed, the launcher still waits for the stopped rank"
wait $job && bug "the job gave 0"
holds "the job has failed"
