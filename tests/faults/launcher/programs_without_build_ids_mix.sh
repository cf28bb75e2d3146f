#!/usr/bin/env bash
# A model-made test of I11. Executables without a build id are told apart too, also if the dynamic loader is run as a
# command. A copy under another name is the same program, and LANDFALL_PROGRAM lets two form one job.
source "$(dirname "$0")/../harness/hosts.sh"
build greeter -DPROGRAM=1 -Wl,--build-id=none && mv greeter mesher && cp mesher copy
build greeter -DPROGRAM=2 -Wl,--build-id=none && mv greeter solver
loader=$(readelf -l mesher | sed -n 's/.*interpreter: \(.*\)]/\1/p')

# pair FIRST SECOND [WRAPPER...]: runs them as ranks 0 and 1.
pair() { run log -n 2 -- sh -c 'program=$0; [ "$LANDFALL_RANK" = 0 ] || program=$1; shift; exec "$@" "./$program"' "$@"; }

pair mesher copy || bug "one program was refused: $(first log 'greeter: ')"
! pair mesher solver "$loader" && has log 'no build id' || bug "two programs were let in under $loader"
! pair mesher solver && ! has log heard || bug "two programs swapped messages"
has log 'mesher.*solver|solver.*mesher' || bug "the refusal does not name both: $(first log 'greeter: ')"
refusal=$(first log 'greeter: ')
LANDFALL_PROGRAM=coupled pair mesher solver && has log 'program 2 heard program 1' || bug "LANDFALL_PROGRAM was not heeded"
holds "$refusal"
