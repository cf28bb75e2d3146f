# A typed secret was cheap to guess from a recorded handshake

**Found** by a model-made review of the project's record.

**Cause.** The key was one BLAKE2b of the text.

**Fix.** Argon2id from libsodium, with 19 MiB and two passes. Text in the form that Landfall itself generates
skips it. The salt is fixed, since observers know no job id, so one table of guesses would serve for all jobs.
A very weak secret can still be guessed.

**Test.** `operator/secret_is_cheap_to_guess`.

**Cost.** One derivation in each process that reads such a file.
