#!/usr/bin/env bash
# The program has called `sync_with_stdio(false)`, and prints its result with `std::cout << ... << '\n'` before `finish`. The disk that
# takes the output is full. The job must give 1 and keep its checkpoint. CONTROL: the streams stay in step with C's.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
end()
variables = "MANNER=streamed" if CONTROL else "MANNER=streamed UNSYNCED=1"
expect_failure("a result in std::cout", status_of(spawn(f"{variables} landfall run -n 2 ./teller >/dev/full 2>errors.log")))
holds("the job failed, and kept its checkpoint")
END
