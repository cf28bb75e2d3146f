# After a takeover, a vacant rank's replacement was refused

**Found** by a model-made test, in one of 1,000 simulated schedules of rival keepers: seed 31052 of
`feud`, with `journal/patches/rival-keepers.patch` on 83539fa1 and a `chat_period` of 100 ms.

**Symptom.** Rank 1 was restarted twice, and a cut left both processes with one keeper and rank 5.
The other keeper took over. Long after the cut had healed, and with the job committing, a new process
for rank 1 failed at once: `rank 1 was given to a newer process`. Nothing was lost.

**Likely cause,** from the trace and the code alone. The first keeper entered a replacement that was
never backed. Rank 5 acted on it, and its heartbeats spread that generation after the cut. The log that
won lacks it, so each new process takes a generation that the ranks already know with another life.
It would then fail every time.

**Fix.** [A rank acts only on changes that are backed](keeper-enters-a-crash-alone.md), and drops the others.

**Test.** `keeper/unbacked_replacement_shuts_a_rank_out`, which shows that symptom on real processes of 0.6.
