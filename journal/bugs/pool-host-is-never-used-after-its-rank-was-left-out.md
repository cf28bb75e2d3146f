# A host whose rank was left out was never used again

**Found** by [a model-made check of the promises](../promises-checked-on-0.6.md), in 3 of its first 13 campaigns.

**Symptom.** Under `--min-ranks` without `--restart`, a rank crashed and was left out. Its host then rebooted and got a new
agent, which the manual says brings it back. The job stayed one rank short for good.

**Cause.** There were two. The supervisor looked for a new agent only on hosts that were away as a whole, and this one had only
lost a berth. And it knew a new agent only by having seen none in between, which a quick reboot or a takeover hides.

**Fix.** It looks at every absence, and keeps in the ledger the life of the agent that it last saw there.

**Test.** `tests/scenarios/run campaign/the_rules_catch_planted_records`, whose campaign never became whole before.
