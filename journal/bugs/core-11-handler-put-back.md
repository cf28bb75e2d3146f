# A handler that was put back broke the guard

**Found.** By a model-made test of the messaging core.

**Cause.** `signal` puts it back without `SA_SIGINFO`, and a library may put back the default
action.

**Fix.** The handler mends its own flags and lets the fault come again. A guarded access first asks
whether the default action is back, unless its thread has asked in the last 20 us or in this turn.
No check can close the gap wholly, since the program may make the change between the check and the
access.

**Test.** `FaultHandlerDeathTest.OneThatIsPutBackOrResetGuardsAgain`, and
tests/faults/core/handler_put_back.sh.

**Wrong guesses.** The first fix looked at each tick, which left up to 0.1 s. The second, in
../patches/look-at-handlers-each-time.patch, looked at every post. On three cores, a `send_copy` of
8 bytes then took 1,029 to 1,252 ns of CPU in place of 310 to 504, and their rate fell from
0.75-0.98 million a second to 0.48-0.64.

**Cost.** A reading of the clock for each copy on a posting thread. Each look takes 0.4 us, so at
most 2% of a thread's time.
