# An urgent receive was confirmed and never called back

**Found.** By a model-made reading of the urgent lane, and then with a test that holds a reader in
its push. It needs a queue whose `push` may run jobs that other threads have pushed, such as an
`OrderedQueue` over a queue that runs jobs at once.

**Cause.** Any job of an urgent receive declined to run inside a reader's push, since the engine
would push another. But the engine's own could be run there too, and declined with nobody to follow.

**Fix.** Only the jobs of that very push decline.

**Test.** `UrgentChannels.LoseNoCallbackWhereAReaderRunsWhatTheEngineHasPushed`.
