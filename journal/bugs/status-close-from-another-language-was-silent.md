# `landfall_close` from another language lost sends in silence

**Found by** a model-made comparison with release 0.5.

**How it showed.** A caller that goes past the header's macro, and drops the result, lost its sends with no word.
Release 0.5 had logged a warning.

**Cause.** The warning went when a dropped result began to fail the process. But the plain function cannot tell
whether its result is dropped.

**Fix.** That function logs the warning again.

**Test.** `endings/bare_close_loses_sends` failed before, in its case `binds`.
