# A handler that was put back broke the guard

**Found.** By a model-made test of the messaging core.

**Cause.** `signal` puts it back without `SA_SIGINFO`, and a library may put back the default
action.

**Fix.** The handler mends its own flags and lets the fault come again. The default action is
replaced at the next tick. Until that tick a bad buffer still crashes, so the script's second form
stays a known issue. Closing that gap takes a system call for each copy.

**Test.** `FaultHandlerDeathTest.OneThatIsPutBackOrResetGuardsAgain`.

**Cost.** Two system calls for each tick, on the health thread.
