# After `MPI_Comm_create_group`, communicators swapped messages

**Found.** By a model-made test of programs that follow the manual.

**Cause.** Open MPI copies attributes in that call, so only the group's members counted a child of the parent.

**Fix.** The name is not copied inside a call that names its own child.

**Test.** `programs/create_group_crosses_messages`, `programs/create_group_then_dup_hangs`.

**Cost.** None.
