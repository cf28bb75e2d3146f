# With two drains pending, the one that covered a failure succeeded

**Found.** By model-made tests of messages and by the checked random history.

**Cause.** The ledger had one slot for a failure without a callback, and gave it to whichever drain
ended next. A drain that had no callback itself took such an error too, and told nobody.

**Fix.** Drains are kept in order of posting, and a failure goes to the first that was posted after
its operation. A drain without a callback does nothing.

**Test.** `ADrain.ThatCoversAFailureCarriesItAndAnEarlierOneDoesNot`,
`EachOfTwoCarriesItsOwnFailure` and `WithNoCallbackLeavesTheFailureToTheNext` failed on the released
library.

**Cost.** None.
