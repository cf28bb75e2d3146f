# Two programs that are given one name become one job

**Found** by a model-made test of what earlier releases had left open. It is a limit, and is not fixed.

**Cause.** `--stage` names all programs of a script alike. If rank 1 skips `mesher`, its `solver` joins
rank 0's `mesher`.

**Why no rule helps.** Take a job in which rank 0 runs `master` and rank 1 `worker`, each behind a
script, under one `--stage`. The manual of 0.4 allows that. Up to the first message, the two jobs
differ only in the names and bytes of their programs, and in what their authors meant. So a rule that
refuses one refuses the other. Comparing programs would also miss two rounds of one program in a
loop. [Names](../names.md) replaced such guesses, and its model shows the same case.

Without `--stage`, both programs are refused at once, and the error says to name each.

**Test.** `programs_of_one_name_mix.sh` still shows it, and holds once each program has a stage.
