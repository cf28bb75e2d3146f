# A handler that was put back broke the guard

**Found.** By a model-made test of the messaging core.

**Cause.** `signal` puts it back without `SA_SIGINFO`, and a library may put back the default
action.

**Fix.** The handler mends its own flags and lets the fault come again. Each guarded access first
asks whether the default action is back. A progress thread asks once in each turn, so only a change
within a turn is missed. No check can rule that out, since the program may make it between the check
and the access.

**Test.** `FaultHandlerDeathTest.OneThatIsPutBackOrResetGuardsAgain`, and
tests/faults/core/handler_put_back.sh.

**Wrong guesses.** The first fix looked at each tick, which left up to 0.1 s.

**Cost.** Two system calls for each copy on a posting thread, and for each turn that uses a buffer.
