# Status 3 became 79 if a shared library's constructor had joined

**Found.** By a model-made test of the fixes: see ../finds/exits.md.

**Cause.** The handler that learns the status was registered before the loader's, and so ran after
the library's destructor.

**Fix.** If the status is not known by then, the destructor registers a handler that ends the nodes.

**Test.** tests/faults/exits/status_lost_after_early_join.sh.

**Cost.** None.
