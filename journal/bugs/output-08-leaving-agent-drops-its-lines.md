# A leaving agent went before its lines were printed

**Found.** By a model-made review. The test confirmed it.

**Cause.** It left once its lines had arrived, and a supervisor that hands over drops those.

**Fix.** It stays, and keeps its vote, until they are confirmed. With only the first half of that,
the test lost seven lines: an agent that has resigned hears of the next supervisor too late.

**Test.** output/unread_output_is_handed_over.sh.

**Cost.** None.
