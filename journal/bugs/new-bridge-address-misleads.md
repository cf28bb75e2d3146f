# A `docker0` ended joins, and kept replacements out

**Found by.** A model-made test of the operator's tools, on real processes.

**How it showed.** With the same ports on every host, a cut or a restart of 12 s ended `join`, which blamed the ranks'
settings. And a job that had begun on one host took no replacement from another.

**Cause.** At the bridge's address the caller reached itself, and that wrong answer outranked the true host's silence.
A job on one host verifies no address, so it advertised the fastest, which was the bridge.

**Fix.** A stranger at one of this host's addresses says nothing about a rank that is also listed elsewhere. A rank with
no verified address advertises a card in preference to a bridge.

**Test.** `Interfaces.ARankThatReachesItselfOnABridgeKeepsWaitingForAHostThatIsOut` and
`AJobOnOneHostAdvertisesItsCardAndNotItsBridge`. Both fail without the fix.

**Cost.** On a host whose main address is on a bridge, beside a second card, such a job advertises the card.
