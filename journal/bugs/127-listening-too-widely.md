# Ranks listened on more addresses than they were told to

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** A local job listened on a routed address of `lo`. With host names in the hosts file,
`LANDFALL_INTERFACE` did not limit listening.

**Cause.** Addresses are ranked with loopback last, also within `lo`. A name was never compared with the
chosen address.

**Fix.** `lo` means its loopback address. A rank looks up its own name, and has one listener for the chosen address
and one for each that the name gives.

**Test.** `Interfaces.LoMeansLoopbackEvenBesideARoutedAddress`, `ANamedOneLimitsListeningWithHostNamesToo` and
`ANamedOneAndThatOfTheHostsNameAreAllThatARankListensOn`. They were seen to fail without the fix.

**Cost.** A site that routes to an address on `lo` must name that address or its subnet.

**What the first fix broke.** A model-made review found that no job started where a host's own name gave both
networks there, and only the other one elsewhere. A rank now listens on all that the name gives
(`Interfaces.ANamedOneLeavesARankListeningWhereOthersKnowItsName`).

## The rest, and a second regression

If a host's own name gave loopback or a translated address, its ranks still listened everywhere. And if it gave a third
network, the job no longer started, although it had in the release. Both came from asking only the host's own name, which
is the one line that a host often resolves differently from the rest of the cluster.

**Fix.** The other hosts' names say which network the file means. Whenever a rank calls another by its line, it first
listens on the address from which that call would come. It asks the kernel's routes, and sends nothing for that. This
happens call by call, so a name that resolves late does no harm. Before `join` returns it does the same for one rank on
another host, for the sake of replacements and `status`. A child also tries the address that its parent says it has, in
case only one of the two knows the other in the named network. The fall-back to all addresses is gone.

**Not taken.** Listening everywhere during `join` and narrowing afterwards opens the port for up to `join_timeout`. Widening
when nobody comes does so whenever a host is late.

**Test.** `NamedInterface.*`. All six fail without the fix.

**Cost.** Two hosts that know each other's names in two different networks, and name a third, do not meet: each would have
to listen where nothing on its host tells it to. A job on one host whose name gives loopback there is found from elsewhere only
if the name gives the named address there.

## A job on one host was hidden from its launcher

A model-made test met that last cost: on such a job, `status` and the surveys of `run --hosts --restart` from a login node were refused, so a stopped
rank was not replaced. At first this was left, since nothing on that host names the login node's network.

It let no second job start. A survey only ends stopped ranks, and adds to the evidence that the job has run, which the ranks' own cues give first.
A restart runs on the job's host, and finds the job by the loopback name.

**Fix.** The launcher knows what the host does not. It looks up rank 0's host, and hands each address to the ranks as a note. A rank that has
such an address listens there from the start. `SSH_CONNECTION` was not taken: only ssh sets it, and it may name a public network that no line means.

**Test.** `RemoteRank.IsReplacedOnALoneHostThatKnowsItsNameAsLoopbackAndNamesAnotherNetwork`.

**Cost.** One look-up at each launch, of 2 s at most. A job that is started by other means gets no such note. It listens as narrowly as it was told to,
and `status` from another network says that it is out of reach.
