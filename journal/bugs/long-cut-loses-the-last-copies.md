# A cut of 34 to 39 s lost a checkpoint in memory, and a lost pair held up a job for 39 s

**Found** by a model-made test of the last copies, and by the scenario `campaign/random_blows.under_agents` at seed 4.

**Cause.** The keeper gave two partners 8.7 s and 30 s more, but the supervisor gave up their agents after 34 s by a clock of its own. And the
keeper waited even when the folder was only seconds behind.

**Fix.** The supervisor gives up no silent host while the keeper holds a retirement back. And copies are not waited for if the folder is under
30 s behind and `folder_every` is under 30 s, since the wait would then cost more than the work.

For the first 20 s a cut looks just like a power cut. So no rule can both resume within 20 s and keep every copy that would be back in 30. This one
drops a confirmed save only where the contract lets a job fall back, and then under 30 s of work. The lag alone would be the simpler test. But a job that writes its
folder each hour would then fall back or wait by chance, so the interval counts too. `keeper/lost_partners_delay_the_fallback` shows that wait.

**Test.** `keeper/cut_of_36_s_loses_the_last_copies` and `keeper/partners_hold_up_a_job_near_its_folder`.

**Cost.** Such a job goes back to its folder if two partners are silent for 9 s, even if they then return.
