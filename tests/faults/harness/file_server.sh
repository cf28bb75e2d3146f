#!/usr/bin/env bash
# shellcheck disable=SC2034  # Other scripts read these variables.
# Cases from public reports on other systems, and from reading the code.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"

# file_server FOLDER: mounts FOLDER from a process, $server. Stopping that hangs the folder.
file_server() {
  mkdir -p "$1" "$1.disk"
  /usr/bin/python3 "$faults/checkpoints/file_server.py" "$work/$1.disk" "$work/$1" >server.log 2>&1 & server=$!
  within 10 mountpoint -q "$1" || broken "cannot mount $1: FUSE and python3-fusepy are needed"
}
