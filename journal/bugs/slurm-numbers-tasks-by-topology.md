# Under Slurm 26.05 with a topology, meeting by the node list timed out

**How it showed.** With the variables of such a step, `join` failed after its timeout and blamed a heterogeneous step. A
model-made review found it in Slurm's source. That release has not been run.

**Cause.** Tasks follow the topology, and `SLURM_STEP_NODELIST` does not. No variable gives the true order.

**Fix.** A task compares the node that the list gives it with `SLURM_NODEID`. If they differ, it is refused at once, with the
remedy. That catches any other order that the variables do not show, too.

**Test.** `Options.ATaskThatIsNotWhereTheNodeListPutsItIsRefused`.
