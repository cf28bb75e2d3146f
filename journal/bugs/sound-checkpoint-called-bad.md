# A sound checkpoint was called bad

**Showed.** In a model-made test, one rank was short of memory during one `restore`. All got
`bad_checkpoint`, and the advised new beginning replaced step 1000 with step 1, in 4 of 4 runs in
memory.

**Cause.** Every lack of memory and every errno became `bad_checkpoint`.

**Fix.** Only wrong bytes, a folder that lacks a file, or the loss of both copies give it. The rest
give `try_again`.

**Test.** `sound_checkpoint_called_bad.sh`, `replay_gives_up_a_sound_checkpoint.sh` and
`Refusal.NoErrorOfTheFileServerIsTakenForDamage`.

**Tried.** The first fix still took `ESTALE` for a missing file, and one damaged copy in
memory for the loss of both.
