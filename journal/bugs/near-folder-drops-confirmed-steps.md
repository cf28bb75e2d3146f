# A job whose folder was moments behind dropped confirmed steps

**Found** by a model-made test of the fix for seed 4 of `campaign/random_blows.under_agents`, where work resumes 38 s after two partners are lost.

**How it showed.** The folder's server hung, and two partners were cut off for 13 s. Every copy came back, but the job had given them up. It waited
for the server, and then went back to an older step.

**Cause.** That fix waited for no last copies if the folder was under 30 s behind, since the wait would cost more than the work. It took for
granted that the folder could be read, and gave up a confirmed save for a fault that should cost only time.

**Fix.** It is undone. Nothing waits only if the folder has that very step. For the first 20 s a cut looks just like a power cut, so no rule can
both resume within 20 s and keep every copy that would be back in 30.

**Test.** `keeper/partners_come_back_to_a_job_near_its_folder`. It replaces a test that demanded the early fallback.

**Cost.** Seed 4 is open again. `keeper/lost_partners_delay_the_fallback` shows that wait.
