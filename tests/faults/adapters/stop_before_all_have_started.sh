#!/usr/bin/env bash
# A model-made test: a rank stops after its starpu_mpi_init, 2 s before the other calls that. The job must end within 10 s.
# CONTROL=1 stops it once both have started.
# Known issue: no error has come
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_phases
LIMIT=30 mpi_job "$LIBRARY" 2 early_stop &
within 15 has log "rank 0 has started" && has log "rank 1 has started" || broken "the ranks did not start"
within 10 has log "landfall-starpu-mpi: " && holds "$(first log "landfall-starpu-mpi: ")"
within 15 has log "landfall-starpu-mpi: " && bug "the error came late"
bug "no error has come 25 s after both ranks started"
