#!/usr/bin/env bash
# T7 ("A buffer's file may be truncated at any moment"); checkpoints#the-calls ("a block is unreadable"). A mapped
# file is truncated while it is being saved. The save must succeed or fail, and the process live.
source "$(dirname "$0")/../harness/disks.sh"
build mapped
control && how=leave || how=truncate
timeout -k 2 100 landfall run -n 1 -- ./mapped "$how" >job.log 2>&1
case $? in
  0) holds "$(last job.log saved)" ;;
  135 | 139) bug "the process died in save $(($(grep -c ' saved and' job.log) + 1)): $(tail -n 1 job.log)" ;;
esac
broken "the job failed otherwise"
