#!/usr/bin/env bash
# A model-made test of starpu::send with a block of over 2^32 elements. It must arrive whole, or be refused. CONTROL=1 sends
# as many bytes in half as many elements.
# Heavy: a rank holds 4 GiB
source "$(dirname "$0")/../harness/runtimes.sh"
read -ra starpu <<<"$(pkg-config --cflags --libs starpu-1.3)"
build starpu_large_block "${starpu[@]}"
job 90 -n 2 -- ./starpu_large_block || broken "the job failed"
has log "refused: " && holds "$(first log "refused: ")"
has log "1025 of 1025 layers" && holds "all layers arrived"
has log "layers arrived" && bug "both ends succeeded, and $(first log "layers arrived")"
broken "no result"
