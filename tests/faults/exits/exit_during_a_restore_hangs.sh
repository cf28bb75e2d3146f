#!/usr/bin/env bash
# "exit(0) is a close", M14: a model-made test. Rank 1 exits while its `restore` is pending (control: after it).
# There is no fault, and nothing was ever saved. The job must end, with any status.
source "$(dirname "$0")/../harness/processes.sh"
build exit_in_save
start log -n 2 -- ./exit_in_save restore
expect log tidied=
within 15 gone "$job" || bug "rank 1 is still inside exit(0) after 15 s"
holds "the job ended"
