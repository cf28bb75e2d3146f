# A lost host counted against the next election

**Found.** By a model-made test of the agents.

**Showed.** A job of four hosts with only `--restart` lost its supervisor's host, and worked on. It
then lost the next supervisor's, and ended although two of the three others were left.

**Cause.** The restart that waited for the first host gave its dead agent the weight of a rank.

**Fix.** A restart has no weight until its agent has been heard.

**Test.** `agents/waiting_restart_gives_no_vote`.

**Cost.** None.
