# An interpreter's code and option values were taken for its script

**Found by** a model-made test of the rule that two scripts are two programs, which had caused the first half.

**How it showed.** Ranks that Python's `multiprocessing` spawned were refused as two programs. Two scripts behind `python3 -W ignore` became one job.

**Cause.** The script was the first argument with no dash. That may be the code after `-c`, or an option's value.

**Fix.** A table has each interpreter's options that take code or a value. Code has no name, and nor has a word that may be a long option's
value, since a wrong refusal stops a good job. A worker of `multiprocessing` has the script of its parent.

**Tests.** `launcher/spawned_python_workers_are_refused`, `launcher/option_with_a_value_mixes_scripts` and `Scripts.*`. Only Python was run.

**Cost.** Two scripts behind a long option with a separate value, such as `julia --threads 4`, still become one job.
