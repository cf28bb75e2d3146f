# An outage of 22 to 30 s could end ranks

**Found.** By a model-made test of the operator's work. It was a known issue.

**Cause.** The deadline counted from the last pulse or probe, which came before the outage, and a probe needs
time after it.

**Fix.** Both sides wait 4 s more, and the launcher 8 s while probes stand in for pulses. No rule can have
both edges at 30 s, since news of the outage's end takes time.

**Test.** leftovers/longest_outage_ends_ranks.sh, now with 29 s, and sites/unread_output_shortens_outage.sh.

**Cost.** A lost host's ranks fail after about 34 s, or up to 39 s while nobody reads the output. A lost
launcher's ranks end after 35 s.
