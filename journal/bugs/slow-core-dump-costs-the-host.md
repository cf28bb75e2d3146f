# A crash with a core dump cost a healthy host

**Found.** By a model-made test of what real hosts do.

**Showed.** Each dump took 15 s. Three crashes used up the spare, and left two of four ranks beside
three idle hosts. The launcher never named SIGSEGV.

**Cause.** A process keeps its sockets while it dumps, so the keeper retired it. Any retired rank
that was not stopped condemned its host.

**Fix.** A rank's parent reads from `/proc` which signal is ending it. A retired rank that has one
counts as having crashed of that. Waiting for the real exit was tried first, but the kill that cuts
the dump short replaces the signal.

**Test.** `agents/slow_core_dump_keeps_the_host`.

**Cost.** Two more reads of `/proc` for each rank, twice a second. The dump is still cut short,
since the restart needs the port within the 20 s.
