# A restart took an emptied job folder for a new one

**Found** by a model-made test of standby keepers.

**Cause.** The keeper put back only entries, and not the secret and the token, which a cleaner takes
first.

**Fix.** It puts those back too while the job runs. A restart that finds the folder empty waits for
that.

**Test.** `emptied_folder_is_taken_for_new.sh`.

**Cost.** 3 s for a restart in a folder that no rank had set up.
