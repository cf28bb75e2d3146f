# Relays and calls back used only the advertised address

**Found** by a model-made test of detours: find 6 and find 9 of [its finds](../finds/record.md).

**Cause.** Each dialler chose addresses in its own way.

**Fix.** All take them from `wire::endpoints_of`. Short calls dial a relay at every card, and `call_member`
does so for the keeper and the commands. A running job's route names the card for its far leg, and a search
goes through the pairs of cards. Unused cards were also being listed as 0.0.0.0.

**Test.** `record/replacement_finds_no_relay_on_second_card`, `no_call_back_on_second_card` and
`DetourLimits.AStrangerCallsBackOnTheSecondCard`.

**Cost.** If a crashed rank's second network is dead, the keeper learns of the refusal 0.2 s later.
