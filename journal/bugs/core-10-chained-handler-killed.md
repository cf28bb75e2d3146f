# A handler that chained as documented was killed

**Found.** By a model-made test of the messaging core.

**Cause.** Landfall's handler ended the process although another had called it. For a bad buffer it
returned, and the caller could not tell.

**Fix.** When it is called, it returns for the program's faults, and jumps away for its own. A fault
that comes back with the same registers 1,000 times still ends the process, or a handler that only
passes faults on would loop.

**Test.** `FaultHandlerDeathTest.ALaterHandlerThat*`.

**Cost.** One system call for each fault.
