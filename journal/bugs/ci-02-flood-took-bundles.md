# `Flood.OfEagerMessagesInOrder` often did not fill its budget

**Found.** By CI. Alone on ten cores, it then failed 25 of 120 runs, and 20 of 40 on c8457b1c. On four it never failed.

**Cause.** With four movers, a fast sender changes to bundles, whose announcements take little room. The test rightly
complained that it had not reached half of the budget.

**Fix.** The floods that must fill the budget have three movers. Every assertion is as it was. The two eager floods then
passed 50 runs each. Nobody else has checked this change yet.

**Cost.** None.
