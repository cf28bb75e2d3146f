#!/usr/bin/env bash
# A model-made test. Two Python scripts must not become one job, also if the interpreter has an option with a value before each. In the
# control the option and its value are one word.
source "$(dirname "$0")/../harness/hosts.sh"
build greeter -shared -fPIC
echo 'import ctypes, sys; sys.exit(ctypes.CDLL("./greeter").main())' | tee step0.py >step1.py
option=(-W ignore)
control && option=(-Wignore)
run log -n 2 -- sh -c 'exec python3 "$@" "step$LANDFALL_RANK.py"' - "${option[@]}"
! has log heard || bug "two scripts swapped messages"
has log 'step0.py.*step1.py|step1.py.*step0.py' || broken "they were not refused as two programs"
holds "$(first log 'greeter: ')"
