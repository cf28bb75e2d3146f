# Signals were lost while ranks were starting

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** The launcher died without passing the signal on, a half-started rank kept the guardian from
cleaning up, and over ssh the signal was lost.

**Cause.** Handlers were set after the last rank had started. The child of `vfork` blocked in opening a pipe
whose reader had died. The remote shell passed on a waiting signal before there was a rank to get it.

**Fix.** The supervisor starts the ranks itself, and starts no more after a signal. The pipe is opened without
blocking. On a remote host, the rank's own process starts the loop that passes on signals.

**Test.** `RunCommand.PassesOnASignalThatComesWhileRanksAreStarting`,
`AProcessDoesNotWaitForAPipeWhoseReaderHasDied` and `RunOnHosts.ASignalThatComesWhileConnectingEndsTheRanks`.
They were seen to fail on the released code.

**Wrong guesses.** The first fix still lost the signal above 256 ranks, and the original script passed all the
same: only its run time showed it. While the main thread was in `vfork`, the handler ran on an output thread
with a descriptor table of its own, where the signals' pipe is closed. Those threads now block signals.

**Cost.** None.

**Not the launcher's.** A later model-made test twice saw an early SIGINT miss a remote `sh -c` rank, which SIGTERM ended 10 s later. dash loses that signal while it starts
a command, with no launcher at all: `sh -c 'sleep 5; :'` outlived 10 of 44 SIGINTs sent to its group in its first 1.5 ms. That is the likely cause, so nothing was changed.
