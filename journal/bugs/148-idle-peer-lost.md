# A cut just after a message lost an idle peer

**Found by** model-made tests of incarnations, and by a checker of recorded histories.

**How it showed.** Both operations had completed, and a long cut began within 0.2 s. The receiver lost the sender, although
nothing involved it, and the next send failed.

**Cause.** The confirmation was still unacknowledged, and a stalled stream lost the peer whether or not it was awaited.

**Fix.** Asking whether it is awaited is not enough: if only the confirmation is stuck, the sender has nothing to time, and
would wait for ever. So the idle end reports the stall by relay, and the other ends the session if it has waited for
longer than a hiccup. A new operation starts the timer afresh. A first version went on dialling a dead peer 13 times a
second, which the simulator's rule `settles` caught.

**Tests.** `Cuts.JustAfterTheLastMessageLoseNobody` fails on the old rule. `Relays.ThatSwallowOnlyAConfirmationFailItsSend`
guards the other side.

**Cost.** A new kind of notice, and a dial about every 0.6 s for as long as the stall lasts.

**The rest.** A model-made test of that fix posted just as a cut of 7.1 s healed, and the operation failed. The timer started
afresh only if it had already run out. Now it never starts afresh: a verdict needs an operation that has waited
throughout, or for 7.5 s. `IdleCut.*` on real processes failed as a known issue before, and
`Cuts.JustAfterTheLastMessageFailNothing...` sweeps the length of the cut.
