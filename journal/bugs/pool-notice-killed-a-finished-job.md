# A notice killed the ranks of a job that was about to exit with 0

**Found.** By a model-made test of drains.

**Showed.** A host had SIGTERM 3 s before the work was done. Its rank got the signal at the final
commit, with 22 s left. The job gave 143, and its checkpoint was already deleted.

**Cause.** The pool released a host as soon as no stage was at work, and a released agent passes the
signal on. The same held between two stages, and before a view.

**Fix.** A notice keeps its 25 s unless the whole job is being ended.

**Test.** `pool/notice_lets_a_job_finish`.

**Cost.** In a later stage that has no views, ranks get the signal after 25 s and not at once.
