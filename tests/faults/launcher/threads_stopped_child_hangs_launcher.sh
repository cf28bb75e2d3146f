#!/usr/bin/env bash
# A model-made test of "some ranks have exited, and the rest stay stopped", with `--hosts`. A wrapper starts the program
# from a second thread, and rank 1's is stopped. The launcher must end it. CONTROL: the main thread starts it.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=3' >hosts
cat >wrapper.py <<END
import concurrent.futures, subprocess, sys
call = lambda: subprocess.call(["./program", "parts"])
sys.exit(call() if $CONTROL else concurrent.futures.ThreadPoolExecutor().submit(call).result())
END
start log --hosts hosts --remote-start "$here/fake-ssh" --stage solve -- \
  env KIND=plain FAILS=1 DELAY_MS=500 SIGNAL="$(kill -l STOP)" python3 wrapper.py
within 20 have 2 'part.*' || broken "the others did not finish"
within 20 gone "$job" || bug "the launcher still waits 20 s after the others have exited"
holds "$(first log '^landfall')"
