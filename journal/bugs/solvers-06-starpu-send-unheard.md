# `close` and `exit(0)` missed a failed `starpu::send`

**Found.** By a model-made test of solvers: [find 6](../finds/solvers.md).

**Cause.** The adapter's callback stores a failure until the handle is ready, and that counted as heard.

**Fix.** It holds the result of `keep_unheard` until the program's callback starts, for receives too. With no
callback, the failure is also left to `close`.

**Test.** `solvers/starpu_send_unheard_at_close`.

**Cost.** Each transfer is larger by one empty `Function`.
