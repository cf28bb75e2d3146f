# A cut in the middle of `readmit` left the replacement waiting

**Found by** model-made tests of incarnations, and by a checker of recorded histories.

**How it showed.** The replacement had accepted the survivor's call, its answer was lost, and `readmit` failed. The
replacement's later receives stayed pending for ever, where they should fail after `peer_timeout`.

**Cause.** A replacement asks whether it is admitted only while it has had no connection. It counted one that it had merely accepted.

**Fix.** Only the survivor's `sync` counts, since that shows that the survivor got the answer.

**Test.** `Readmission.OneThatIsCutOffMidwayIsNotTakenForDone`, which fails with the old condition.

**Cost.** None.
