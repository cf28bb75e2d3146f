# The marks of Slurm tasks were read wrongly

**Found.** By a model-made test of the launcher's fixes. A spare in a later stage hid a lost node. Three
finished jobs got 255, which the fix of sites-01 had caused.

**Cause.** Only the last stage was judged. Marks were matched only by the life in their notes, which a cleaner
takes and a job of one lacks. A removed folder took marks along.

**Fix.** Every stage is judged. A mark without a life counts for its task's rank. If the folder's oldest file
has gone and Slurm says that the job has all its nodes, no mark is needed.

**Test.** gates/slurm_spare_hides_lost_node.sh, slurm_cleaner_fails_finished_job.sh,
slurm_idle_spare_fails_job_of_one.sh and slurm_removed_folder_fails_job.sh.

**Cost.** A job that loses both marks and a node fails, even if it made up for the node.
