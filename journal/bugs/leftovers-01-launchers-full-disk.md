# A full disk under the launcher's output lost the report and the checkpoint

**Found** by a model-made test of what earlier releases had left open.

**Cause.** `replay` called `finish` once its report was in the launcher's pipe.

**Fix.** It waits for the launcher's receipt (tools/launch/receipt.hpp). A refusal fails the run and
keeps the checkpoint. With no answer in 10 s, the report goes into the checkpoint folder.

**Test.** `receipt_test.cpp`, `launchers_full_disk_takes_checkpoint.sh`.

**Wrong guesses.** Printing the rest on the other stream: both are often on one disk. Always leaving
the report in the folder: a finished run leaves that empty today.

**Cost.** Up to 0.1 s and one `fdatasync`, at the end of a run with a folder.
