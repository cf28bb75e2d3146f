# A trace on a full disk was cut in silence, or aborted the run

**Found.** By a model-made test of the operator's tools. The disk filled during the last write, or
earlier.

**Cause.** `fmt::ostream` overlooks a short write, and flushes again in its destructor, which
throws.

**Fix.** Traces go through a standard stream that is checked after each write. Nothing else used
`fmt::ostream`. The report is printed before any trace is written, so it is not lost with it.

**Test.** `Commands.ATraceThatCannotBeWrittenFailsAndLeavesTheReport` failed on the released
command.

**Cost.** None.
