# `join` passed although a rank could not be called

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** A host refused inbound calls, or was behind a published port, or gained an address while
its ranks started. The job began, and lost live peers at its first tile.

**Cause.** A rank's address was taken from calls that it had made. Behind translation, that is not where it is
called. A host was known by the hash of its addresses.

**Fix.** A parent calls back a child on another host before it counts. A call carries the address that was
dialled, and a parent advertises that. Ranks that connect within a host share their parent's key. Since only the links
of the tree are tried, each rank then calls one address in each foreign subnet, up to eight. If that fails, it tries the
other addresses that those ranks are listed at, and keeps one that answers.

**What stays.** Two hosts with no path between them. Trying every pair is the storm that the design forbids, and a
failed sample looks just like a cut, which `join` must outlast.

**A replacement** was not called back at first, and a rank took no detour to it. It now asks one running rank on each other host for a call before
it fences, and names those whose call has not come at `join_timeout`. Detours apply where a node dials, so rosters keep the advertised addresses, and a replacement
on the old host advertises the old address. Waiting for the survivors' own health calls would not have done, since only a few neighbours make those. The tests are
`Rejoin.NamesTheRanksThatCannotCallIt*` and the test of detours below, and both fail without the fix. It costs two more calls for each other host.
The first version gave up after 3 s, before a request had crossed a slow path (`Rejoin.IsCalledBackOnASlowPath`).

**Test.** `Firewalls.*`, `Interfaces.AHostThatGainsAnAddressWhileItsRanksStartStaysOneHost` and
`RanksTakeADetourWhereAnAdvertisedNetworkDoesNotReach`. They were seen to fail without the fix.

**Cost.** One more call for each rank whose parent is on another host, and its handshake for each level of the
tree.
In a routed cluster whose hosts list several addresses, up to eight more for each rank, and 3 s if one is silent.
A cut of 3 s at that moment leaves those ranks on the other network.

## Why `join` cannot find two hosts without a path

Take H hosts on which a `join` passes, and two of them between which it sent no packet. Put a rule on one that drops what comes
from the other. No process sees any difference, so that `join` passes too. A `join` that finds every such pair therefore sends
packets between all H(H-1)/2 pairs. With one rank on each of 1,024 hosts that is 523,776 calls, where the tree makes about 4,000. That is the
storm at start-up that the design rules out. Pacing the calls only makes it long: 51 s at ten a second for each rank, before any `join` returns.

What was considered short of that:

| Option | Why not |
|---|---|
| Fail when one of the eight samples of foreign subnets finds no detour | It comes after the roster, when other ranks have returned. A rank that has finished or died since then looks the same |
| Ask the kernel for a route to every address, which sends nothing | It sees nothing on a host with a default route, and no firewall |
| Try all pairs in jobs of up to 17 hosts, before the roster | It would keep a job from starting whose two hosts never talk to each other, as under one master. One bad link must cost only that pair |
| Relay through a third rank | That is a new data path |

The full check was also built and run: after the roster, each rank called one rank at every other address, and gave up if that failed. It refused the
three hosts of the known issue in 0.3 s. But that job is whole if ranks 1 and 2 talk only to rank 0, as workers do to a master, and `join` cannot know whether they will.
So the check takes a working job from 78584e8's users, and for those that it rightly refuses it only brings the error 7 s forward. It also refused two sound jobs of the
start-up tests, whose ranks could not call their own translated address. That could be mended, and the rest cannot, so it was taken out.

So the pair fails at its first operation, within the 10 s. On three hosts of which two reached only rank 0, that took 6.7 s without a route
and 7.6 s with silent drops, but the error said only "no progress". It now says that the peer is alive and that the two have never connected.
`Firewalls.HostsThatReachOnlyTheRootAreToldSoWhenTheyLoseEachOther` checks that.
