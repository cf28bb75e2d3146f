# The launcher dropped output on a non-blocking pipe

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** With a reader that was a second late, about 7,400 of 100,000 lines appeared, and the exit
code was 0.

**Cause.** stdio drops what gets `EAGAIN`.

**Fix.** `print_whole` writes to the descriptor, and waits for room.

**Test.** `RunCommand.WaitsForTheReaderOfANonBlockingPipe`. It was seen to fail on the released code.

**Cost.** None.
