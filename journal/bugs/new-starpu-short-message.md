# A StarPU send succeeded although its receive failed

**Found.** By a model-made test of the adapters. The message was shorter than the receiver's handle,
which was partly overwritten.

**Cause.** The adapter compared the sizes after the library had confirmed the message.

**Fix.** The library does it, where it refuses a message that is too large, and before anything is
written. The adapter asks for that with `PostOptions::exact_size`.

**Test.** `StarPu.AShortMessageFailsBeforeTheWaitingTaskRuns` relied on the send's success. It now
expects both ends to fail and the handle to be untouched, and fails on the released adapter.
`Sending.AMessageTooSmallForAnExactReceiveFailsBothEndsAndWritesNothing` tries every route.

**Cost.** One more option. A `confirm` with `invalid_argument` and an `extra` of 0 now means this.
