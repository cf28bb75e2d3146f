# Ranks in containers each ran alone, with status 0

**Found** by a model-made test of what earlier releases had left open.

**Cause.** A process that a daemon starts has no variable, ancestor or open file of the launcher's.
Without `--stage`, the launcher did not know that its ranks were meant to join.

**Fix.** Their output still reaches it. A process that joins with no size says so in one line, if it
looks as if a daemon had started it. `landfall run` fails if it hears that from several ranks that have not joined its job.

**Test.** `hidden_ranks_run_alone.sh`.

**Wrong guesses.** Failing whenever nobody has joined would fail `landfall run -- hostname`. Refusing
every process with no size would refuse `./solver`.
The first version printed the line into any pipe.
That covered every container, but `./solver 2>&1 | tee` got it too. A mark on the launcher's own pipe
would not help, since the daemon copies the output from a pipe of its own.

**Cost.** A program that is meant to run alone as a container's first process prints that line, unless
`LANDFALL_SIZE=1` is set. Without `--stage`, a wrapper that drops standard error is still not noticed
(sites/mute_containers_run_alone.sh). Such a process has no tie to the launcher but its standard output and status, which
are the program's own, so nothing tells the job from `landfall run -- hostname`.

**A second form.** The child of a script inside the container printed no line, since its shell had set `PWD` and was its
parent. The same signs are now read from each ancestor that shares its standard error. A script on a terminal is left out,
or every program in `docker run -it` would print the line. Test: sites/scripts_in_containers_run_alone.sh.

**A third form.** A script on a terminal, as under `docker run -t`, now counts too. What keeps the line out of
`docker run -it` is the interactive shell, which is known by its ignoring SIGTSTP. Test: sites/containers_on_terminals_run_alone.sh.

**Why the mute form stays open.** The program sees the same as in a container that a user starts by hand, where it must run
alone. The launcher then sees the same as from `docker run IMAGE echo hello`, which must give 0. So a fix must break one of those.
../patches/mute-containers-refuse.patch breaks the first, as narrowly as it can: `join` refuses if standard output leads to a
daemon and standard error does not. The job of sites/mute_containers_run_alone.sh then fails, with no cause shown. But a plain
`./program 2>errors` in a container's script gives 1 in place of 0, and ranks with `>>log 2>&1` still run alone with status 0.
