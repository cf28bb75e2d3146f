#!/usr/bin/env bash
# K1. 40 saves are pending between barriers, with steps that fall and repeat, in memory and in a folder.
# A restore in the same view, and in the next, gives the last. It has no trigger to leave out.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
for folder in '' "$work/run"; do
  run job.log -n 3 -- ./solver overlap folder="$folder" && ! has job.log failed || bug "$(first job.log 'failed|landfall')"
  (($(grep -c 'restored the last' job.log) == 6)) || bug "not all restores were made"
done
holds "all restores gave the last save"
