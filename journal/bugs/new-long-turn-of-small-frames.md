# A read of thousands of small frames made one long turn

**Found by.** `Depth.LosingAPeer`, which failed once on a machine that had just started: a turn took 26.8 ms of
CPU time, against a limit of 20. [A survey of margins](../margins-of-tests.md) had seen 16 ms.

**How it showed.** While a peer sent 200,000 empty messages, the longest turn took 8 to 13 ms in each of 10 runs.
Every other record waits for such a turn.

**Wrong guesses.** A table that rehashes, and the mailbox reversing a long stack of posts. Timing each part of a
turn put it in the sockets.

**Cause.** A read was bounded in bytes, at 384 KiB. That holds a whole window of 4,096 bare frames, each of which
allocates an arrival. Memory that a virtual machine touches for the first time is slower still, which may explain the
26.8 ms.

**Fix.** A read also asks for no more than 512 frames of the size that its connection last carried. The same 10 runs
took 2.4 to 3.6 ms. The first read after a change from large frames to small ones can still be long.

**Test.** `Turns.TakeOnlyAPartOfAFullWindowOfSmallFrames` counts arrivals, not time. It failed 5 runs of 5 on the old code.

**Cost.** One more system call for each 512 small frames, and one when large frames follow small ones.
