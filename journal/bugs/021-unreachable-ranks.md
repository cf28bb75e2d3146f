# `join` passed although a rank could not be called

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** A host refused inbound calls, or was behind a published port, or gained an address while
its ranks started. The job began, and lost live peers at its first tile.

**Cause.** A rank's address was taken from calls that it had made. Behind translation, that is not where it is
called. A host was known by the hash of its addresses.

**Fix.** A parent calls back a child on another host before it counts. A rank that is listed by number
advertises that address. Ranks that connect within a host share their parent's key. What is left: only the
links of the tree are tried, so a network that links just some pairs of hosts still passes, and a replacement
is not called back.

**Test.** `Firewalls.*` and `Interfaces.AHostThatGainsAnAddressWhileItsRanksStartStaysOneHost`. They were seen
to fail on the released code.

**Cost.** One more call for each rank whose parent is on another host, and its handshake for each level of the
tree.
