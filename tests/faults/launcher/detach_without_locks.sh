#!/usr/bin/env bash
# The job folder is on a file system without locks, as Lustre is without its option `flock`. A detached job must run.
# Known issue: cannot lock a file
source "$(dirname "$0")/../harness/hosts.sh"
build program
compile no_flock.so gcc -shared -fPIC "$here/no_flock.c"
LD_PRELOAD=$work/no_flock.so run log -n 2 --detach --job-dir run -- ./program hello || bug "$(head -n 1 log)"
holds "the job was started"
