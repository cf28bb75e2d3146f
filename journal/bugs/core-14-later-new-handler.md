# A `std::new_handler` that was set after `join` made a shortage fatal

**Found.** By a model-made test of failing allocations.

**Cause.** It took the place of Landfall's, so a progress thread got its exception instead of
waiting.

**Fix.** Each turn puts a stand-in in front of whatever handler it finds. Each of the program's
handlers has its own, so one that calls or puts back what it found still reaches the right one. An
`operator new` that calls no handler gives Landfall no place to wait, and still aborts the process,
with the cause.

**Test.** `ProgressThreadDeathTest.AShortageCostsOnlyTimeUnderANewHandlerThatIsSetAfterJoining`.

**Cost.** One atomic load and a few comparisons for each turn. `std::get_new_handler` returns the
stand-in.
