#!/usr/bin/env bash
# A model-made test. Two Python scripts load Landfall through one library, and must not become one job. One script may have other
# arguments and another folder on each rank, and LANDFALL_PROGRAM lets two form one job.
source "$(dirname "$0")/../harness/hosts.sh"
build greeter -shared -fPIC
mkdir elsewhere
echo 'import ctypes, sys; sys.exit(ctypes.CDLL("./greeter").main())' | tee mesher.py solver.py >elsewhere/mesher.py

# pair FIRST SECOND: runs them as ranks 0 and 1.
pair() { run log -n 2 -- sh -c 'script=$0; [ "$LANDFALL_RANK" = 0 ] || script=$1; exec python3 -u "$script" "$LANDFALL_RANK"' "$@"; }

pair mesher.py elsewhere/mesher.py && has log heard || bug "one script was refused: $(first log 'greeter: ')"
! pair mesher.py solver.py && ! has log heard || bug "two scripts swapped messages"
has log 'mesher.py.*solver.py|solver.py.*mesher.py' || bug "the refusal does not name both: $(first log 'greeter: ')"
refusal=$(first log 'greeter: ')
LANDFALL_PROGRAM=coupled pair mesher.py solver.py && has log heard || bug "LANDFALL_PROGRAM was not heeded"
holds "$refusal"
