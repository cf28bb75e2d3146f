# `join` hung inside `dlopen`

**Found.** By a model-made test of threads: a library that joins from a static's constructor never
finished loading.

**Cause.** Each progress thread had a `thread_local` vector. Registering its destructor takes the
loader's lock, which the joining thread held while it waited for those threads.

**Fix.** The vector lives on the thread's stack, and the `thread_local` is a view of it.

**Test.** `Library.HasNoThreadLocalWithADestructor`, which failed on the released library.

**Cost.** None.
