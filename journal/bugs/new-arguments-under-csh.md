# A csh login refused arguments with `!` or a line break

**Found by.** A model-made test of `run --hosts` with a real sshd and tcsh. Every rank failed with "Event not found" or "Unmatched '".

**Cause.** The line was quoted for sh. csh expands `!` inside single quotes, and takes no line break there.

**Fix.** A `!` stands outside the quotes, behind a backslash. No quoting of a line break suits both shells, so such a line goes to `/bin/sh`, which makes the breaks itself. The first form quoted the whole line twice, and a model-made test found that a script of 44 KB then passed the kernel's limit for one argument. Now a break or a backslash costs one byte more.

**Test.** `RunOnHosts.PassesArgumentsInALineThatCshTakesToo`. Of 40 random sets of awkward arguments, tcsh spoiled 27 before and none now. bash and dash spoiled none.

**Cost.** One more `exec` for a command with a line break.
