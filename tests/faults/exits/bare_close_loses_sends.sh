#!/usr/bin/env bash
# A model-made test of a C program whose close loses a send. Only one that uses the result may end with 0, under each compiler.
# CONTROL=1 runs only those.
source "$(dirname "$0")/../harness/processes.sh"
read -ra flags <<<"$(pkg-config --cflags --libs landfall)"
for compiler in gcc clang 'g++ -x c++' 'clang++ -x c++'; do
  for level in -O0 -O2; do
    read -ra words <<<"$compiler $level -Wall -Wextra -Werror"
    rm -f bare_close  # The last one may still be open.
    compile bare_close "${words[@]}" "$here/bare_close.c" "${flags[@]}"
    for use in checks keeps drops casts; do
      [[ $use == checks || $use == keeps ]] && expected=0 || expected=79
      control && ((expected != 0)) && continue
      job 30 1 ./bare_close $use
      ((status == expected)) || bug "with $compiler $level, a program that $use the result gives $status"
    done
  done
done
job 30 1 ./bare_close binds
control || has log 'close returns an error' || bug "a call without the macro loses a send in silence"
holds "the status is 79 unless the program uses the result"
