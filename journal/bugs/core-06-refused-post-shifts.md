# Later sends passed one that met the limit on operations

**Found.** By a model-made test of the messaging core. Receive 1,048,576 held record 1,048,676.

**Cause.** The refused post took no place on its tag, and the program heard of it only later.

**Fix.** `Gaps` keeps the place, for receives too. The next different post on that tag is preceded
by a placeholder, which fails its counterpart. A repeat of the post after its callback has started
takes the gap away, so the documented retry still works.
Posts that come before that callback are refused too.

**Test.** `AtTheLimit.ARefusedPost*`.

**Wrong guesses.** Three simpler designs were weighed and not built. Throwing breaks every program
that reads `no_room` in its callback. Revoking the channel ends the job. A placeholder at once fails
the receive that a retry was meant for.
The first version accepted the posts that came before the callback. No message shifted, but a
program that was about to retry had its receives failed.

**Cost.** One atomic load for each post. While a gap is open, posts take a lock.
