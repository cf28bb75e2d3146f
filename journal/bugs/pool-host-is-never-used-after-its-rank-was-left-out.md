# A host whose rank was left out was never used again

**Found** by [a model-made check of the promises](../promises-checked-on-0.6.md), in 5 of its first 43 campaigns.

**Symptom.** Under `--min-ranks` without `--restart`, a rank crashed and was left out. Its host then rebooted and got a new
agent, which the manual says brings it back. The job stayed one rank short for good.

**Cause.** There were three. The supervisor looked for a new agent only on hosts that were away as a whole, and this one had only
lost a berth. And it knew a new agent only by having seen none in between, which a quick reboot or a takeover hides. And if the new
agent came before the old one was given up, the host seemed never to have been away, so its berth was set aside as if an
operator had retired the rank. That needed only a reboot within 9 s.

**Fix.** It looks at every absence, and keeps in the ledger the life of the agent that it last saw there. A rank that was
lost with its agent makes its host count as lost.

**Tests.** The scenarios `campaign/the_rules_catch_planted_records` and `campaign/a_host_is_used_again_after_a_quick_reboot`.
