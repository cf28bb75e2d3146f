# A restart joined two processes' output into one line

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** `residual 0.1` and `7 rows` came out as `residual 0.17 rows` when the reader was behind.

**Cause.** A cut line was ended only at the end of the pipe, which never came once the next process had opened
it.

**Fix.** The launcher notes the offset at which each process ended, and the line is ended there.

**Test.** `RunCommand.ARestartBeginsANewLineEvenWhileTheReaderIsBehind`. It was seen to fail on the released
code.

**Cost.** None.
