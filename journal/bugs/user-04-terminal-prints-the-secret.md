# A terminal echoed the secret

**Found.** By a model-made test on hosts with a real sshd, under `RequestTTY force`.

**Cause.** The secret goes to the command's input at once, and the host's terminal echoes that.

**Fix.** Each line of that input begins and ends with a fixed word, and the launcher prints no line
that has it. The lines are short, since a terminal cuts them at 4 KiB, which had damaged longer
hosts files.

**Test.** `RunOnHosts.ATerminalOnTheWayShowsNoSecretAndCutsNoFile`.

**Wrong guesses.** `-T` would serve only the default command. Waiting for the host to say that echo
is off would hang behind a command that buffers its output.

**Cost.** None.
