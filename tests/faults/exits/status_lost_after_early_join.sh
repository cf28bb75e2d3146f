#!/usr/bin/env bash
# M15: a model-made test of status 3 with a send pending, where a shared library's constructor has
# joined. CONTROL=1: a constructor of the program has.
source "$(dirname "$0")/../harness/pairs.sh"
if control; then
  build status
else
  build status -DONLY_LIBRARY -shared -fPIC
  mv status libearly.so
  build status -DONLY_MAIN -Wl,--no-as-needed ./libearly.so
fi
job 30 1 ./status
((status == 3 || status == 79)) || broken "the status was $status"
((status == 3)) || bug "status 3 became $status"
holds "the status stayed 3"
