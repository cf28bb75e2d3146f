#!/usr/bin/env bash
# A close loses a send, and its result is never read: in C++ once it is an `Error`, and in C without the macro. CONTROL=1 reads it.
# Known issue: the status is 0
source "$(dirname "$0")/../harness/processes.sh"
build stored_close
build bare_close
if control; then
  ./stored_close reads && bug "a program that reads the error gives 0"
  holds "the program has heard of it"
fi
./stored_close && bug "the status is 0 with an unread Error"
./bare_close binds 2>log && bug "the status is 0 without the macro"
holds "both processes failed"
