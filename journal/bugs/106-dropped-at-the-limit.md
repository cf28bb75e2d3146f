# Past the limit of pending operations, sends were dropped and a drain succeeded

**Found.** By a model-made test of threads, with 2^24 + 1,000 sends that had no callback.

**Cause.** A post that was refused before it became an operation told its callback, and nobody if it
had none.

**Fix.** Such a refusal is sent to the ledger as a plain command, which needs no operation, and the
next drain carries it.

**Test.** `ADrain.CarriesTheRefusalOfAPostThatNeverBecameAnOperation` failed on the released
library. It takes the same path by accepting an offer twice, since reaching the limit takes 9 GiB.

**Cost.** None.
