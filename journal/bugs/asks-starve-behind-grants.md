# An owner's own gets starved behind a stream of its grants

**Found** by a model-made test of [the askers' windows](askers-grow-an-owner.md), and never released. While one rank kept 5,000 small gets
pending at another, that one's two gets in return waited until the stream ended, after 11 s. They had taken 30 ms.

**Cause.** The windows gave asks and grants a queue each, and an ask passed a grant only with a higher priority. One queue had kept them in order.

**Fix.** At one priority they take turns.

**Test.** `AskWindows.LetAnOwnerAskDuringAStreamOfGrants`.
