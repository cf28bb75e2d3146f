# One process that could not be started ended the launcher in a resume

**Found** by a model-made review of the code, and then shown on real processes.

**How it showed.** All ranks died while their program was being rewritten. The launcher exited at once with "Text file busy".

**Cause.** A resume started ranks without the handling that a restart has. That in turn gave up after one try, and leaving such a rank
out then threw too.

**Fix.** Both use `start_again`, which outlasts 10 s without processes, memory or descriptors, or with a busy program. A rank that
cannot be started is an ending like any other.

**Test.** `launcher/resume_without_a_program_ends_the_launcher`.

**Cost.** The supervisor sees no other ending meanwhile.
