# A failure that `main` returns past its node becomes 79 (open)

**Found.** By a model-made test of endings: see ../finds/endings.md.

**Cause.** A node that is destroyed with an unheard failure ends the process, and `main` returns
only after that.

**Fix.** None is possible while destruction is to end the process. The destructor cannot tell
`return 3` from a scope after which the program publishes its result or calls `_exit(0)`.
../patches/destructor-leaves-status-to-exit.patch lets the process go on. The status is then 3, but
`EndsTheProcessWhenTheNodeIsDestroyed` ends with 0, which is a false success. As it is, the job
fails either way.

It was [weighed again](../traps-that-stay.md) once the launcher read more of a rank's notes.

**Test.** tests/faults/endings/return_3_becomes_79.sh.

**Cost.** Such a rank is not restarted.
