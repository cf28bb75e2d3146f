# A send passed an earlier one just after shards were merged

**Found** by a model-made review, and confirmed with `landfall chaos` on a build that split and merged
the engine at random, and put a sleep before one post in fifty into a slice's box. Two runs of two broke
`send_order`, `right_bytes` and `no_false_success` within 25 s.

**Cause.** A thread saw the engine split, lost its core, and pushed its send into the slice's box
after the merge. Only the collection of that box held later sends back. Until then the thread's next
send to the peer could take the express lane, which the merge had opened again.

**Fix.** A post that finds the engine merged after its push holds back the lanes, as a command does.

**Test.** `AMailboxWithSlices.HoldsBackASendBehindOneThatReachedItsBoxAfterAMerge`.
