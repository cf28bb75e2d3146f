# An abort was forgotten if the keeper was down or unsure

**Found** by a model-made reading of the keeper's rules, and shown by a script.

**Cause.** Only a sure keeper enters a rank's abort, and the caller exits within a second. Ranks that it could
not reach took that for a crash, and a restart joined them.

**Fix.** The keeper keeps the offer, and enters it once it is sure that the caller was a rank. With a job
folder, the caller also leaves it there for the next keeper.

**Test.** `abort_is_forgotten.sh`, `Keepers.EnterAnAbortOnceTheyAreSureThatItsCallerWasARank`.

**Cost.** The keeper looks for one more file four times a second. A caller that reaches no keeper, folder or
rank can still only exit.
