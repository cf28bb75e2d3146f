# A save whose files failed at their close was confirmed

**Showed.** A model-made mock stood for a mount that ignores `fsync` and uploads at `close`. Step 2
was confirmed, step 1 was deleted, and `restore` found empty files.

**Cause.** The result of `close` was dropped.

**Fix.** It is checked, and the leader publishes no file that is shorter than a header.

**Test.** `failed_close_is_confirmed.sh` and
`Refusal.AFileThatFailsAtItsCloseOrIsLeftEmptyCostsOnlyThatSave`.

**Tried.** Nothing else.
