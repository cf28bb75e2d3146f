# A save that fails deletes a backup's lone draft (open)

**Found** by a model-made variant of [find 2](../finds/drafts.md), with no older checkpoint beside the draft.

**Cause.** `restore` calls such a draft damage, so the program may start from its beginning. A save removes all drafts before it
writes. If it then fails, the step in the draft is gone, and `restore` gives `fresh`.

**No fix was built.** To keep the draft has [the same faults](silences-03-no-save-after-a-refused-draft.md) as beside a checkpoint.

**Test.** `drafts/failed_save_deletes_a_lone_draft`, which is expected to fail.
