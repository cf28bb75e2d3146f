# Landfall's own warning about a dead link stalled every save

**Found** by a model-made test of the fix for [a lost host's lines](lost-host-takes-saved-lines.md).

**How it showed.** The link between one host and the supervisor's was dead for 25 s. A program that prints nothing made no save for 26 s.

**Cause.** The rank warned of the link on its standard error, and the save waited for that line to cross the same link.

**Fix.** A save waits only for what the program has printed. The log counts its own bytes, and a stream that has grown by no more is not waited for.

**Test.** `output/own_warning_stalls_saves`.

**Cost.** A lost host may take Landfall's warnings along.
