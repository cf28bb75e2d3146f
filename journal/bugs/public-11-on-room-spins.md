# `on_room` spun at the limit on operations

**Found.** By a model-made test of cases from public reports. The documented retry ran 5 million
times in 1.5 s.

**Cause.** `on_room` looked only at the copy budget.

**Fix.** It first waits for a free operation.

**Test.** `AtTheLimit.OnRoomWaitsForAnOperationToEnd`.

**Cost.** One load of a word that rarely changes, as each operation ends.
