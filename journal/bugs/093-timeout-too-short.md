# A `peer_timeout` too short to work was accepted

**Found by** a model-made reading of the journal, and then shown with `landfall replay` on 8 ranks and 3 cores.

**How it showed.** At 10 to 30 ms, healthy ranks lost each other with "no answer for 0.0 s".

**Cause.** The floor was 10 ms, which is a few of the kernel's time slices.

**Fix.** `join` refuses less than 100 ms. The same replay ran at 100 and 150 ms on a loaded host.

**Test.** `BadOptions.AreRefusedByName` has 99 ms.

**Cost.** A program that set a shorter timeout must raise it.
