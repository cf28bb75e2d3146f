# C's options did not override the environment

**Found by.** A model-made test of the C interface.

**How it showed.** With rank and size in the struct, `PMIX_RANK` without a size was still refused. By reading,
a `job_dir` lost to `LANDFALL_HOSTS`.

**Cause.** The environment was read and checked before any field was applied.

**Fix.** The place and the way of meeting are applied first, and the variables fill in the rest.

**Test.** `Options.TheFieldsOfCOverrideAnIncompleteEnvironment` and
`TheJobFolderOfCOverridesHostsInTheEnvironment`. They were seen to fail on the released code.

**Cost.** None.
