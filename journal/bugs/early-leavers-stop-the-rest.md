# Ranks that leave without a close make the rest a minority

**How it showed.** In a model-made review, 22 of 24 ranks under a plain `landfall run` ended with `_exit(0)`. The other two
lost each other 8 s later, with `hears no majority`. In 0.5 the job gave 0.

**Cause.** The launcher entered an exit with 0 in the log only under an option for recovery. So its keeper counted those ranks as
silent, and gave no lease.

**Fix.** It enters them in every job. Without a recovery it first waits half a second, so a job that ends together writes nothing.

**Test.** `leads/early_leavers_stop_the_rest`.

**What failed.** A rank leaves out the crashes that it sees on its own host, but it calls only some of the silent ranks.
