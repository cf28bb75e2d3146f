# A multicast ignored `exact_size` and `header`

**Found** by a model-made test of the clients. With `exact_size`, a tile of 50,000 bytes succeeded into a buffer of 100,000. A header arrived as 0.

**Cause.** Multicasts and `reduce` take `PostOptions`, and kept only the priority and the label.

**Fix.** An option that changes the result is heeded or refused. A receiver tells the root the least size that it takes, and the root fails a
shorter tile as it does a longer one. A `header` and `buffer_follows` are refused.

**Tests.** `Multicast.WithAnExactSizeTakesOnlyATileThatFillsTheBuffer` and `RefusesTheOptionsThatItCannotHeed`. They replace the finder's script, which
failed before, since a refused header now revokes the channel before that script gets to the size.
