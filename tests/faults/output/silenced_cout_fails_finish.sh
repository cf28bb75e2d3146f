#!/usr/bin/env bash
# Only rank 0 prints, since the others have silenced `std::cout` in one of three usual ways. No output is lost, so the job must finish.
# CONTROL: all ranks print.
source "$(dirname "$0")/../harness/hosts.sh"
build quiet_ranks
manners=(sink state closed) wrong=()
control && manners=(loud)
for manner in "${manners[@]}"; do
  run log -n 3 -- ./quiet_ranks "$manner" || wrong+=("$manner gave $?")
  has log 'the result is 42' || broken "no result"
done
((${#wrong[@]} == 0)) || bug "a silenced cout fails the job: ${wrong[*]}: $(first log 'quiet_ranks:')"
holds "each job gave 0"
