#!/usr/bin/env bash
# As start_around_dup.sh, but the program hides PMIx, as if its launcher had no table of names.
# Known issue: it hangs or fails
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mixed_barriers/mpi_cases
HIDES_PMIX=1 mpi_job "$LIBRARY" 2 start_around_dup && all_right 2 && holds "both ranks ended"
bug "it hangs or fails"
