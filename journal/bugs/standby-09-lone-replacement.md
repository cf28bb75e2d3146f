# A replacement had joined, but could not go on alone

**Found** by a model-made test of standby keepers.

**Cause.** Its `join` returned before any other rank had its entry. Those ranks could then go on
with another keeper, so this one had to wait.

**Fix.** `join` returns only once an anchor has the entry, and from then on the replacement is an
anchor too. The simulator's replacements now take the same way, and its operator is gone: 3,000
schedules pass without.

**Test.** `lone_replacement_gets_no_view.sh` and
`Keepers.LetAReplacementGoOnAloneOnceAnAnchorHasItsEntry`. The script used to ask for a view in the
case that the model's `EARLY_ANCHOR` shows to split the job. It now lets the others go on with a
second keeper.

**Cost.** No replacement joins while all other ranks are cut off from the keeper.
