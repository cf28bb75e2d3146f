# Later sends passed one that met the limit on operations

**Found.** By a model-made test of the messaging core. Receive 1,048,576 held record 1,048,676.

**Cause.** The refused post took no place on its tag, and the program heard of it only later.

**Fix.** `Refusals` remembers the gap, for receives too. Posts that come before its callback are
refused as well. After that, only the same post again may follow a lone refusal, and any other
revokes the channel.

**Test.** `AtTheLimit.*`.

**Wrong guesses.** The first fix filled gaps with placeholders, and was wrong: see exits-01.
Throwing would break every program that reads `no_room` in its callback. Revoking at once would fail
the million operations that were accepted, and every retry. Neither was built.

**Cost.** One atomic load for each post. While a gap is open, posts take a lock. A program that
retried several posts on one tag, or with another buffer, now has its channel revoked.
