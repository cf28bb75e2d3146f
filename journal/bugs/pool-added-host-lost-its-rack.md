# An added host lost its rack, so one rack had both copies

**Found.** By a model-made test of checkpoints on a changing pool.

**Showed.** After `landfall add DIR 'HOST rack=c'` and the loss of rack c, `restore` failed with
`bad_checkpoint`.

**Cause.** A rank looked its rack up in the first hosts file. A move carried the rack too, but as a
hash, which nothing read. Reading it would have made one rack look like two.

**Fix.** Each process takes its rack, as the user spelled it, from its own berth. `landfall add`
checks new racks against the job's by the rules of a hosts file. A replacement that the user starts
on another listed host takes that host's rack.

**Test.** `pool/added_host_keeps_its_rack`, and
`HostDirectory.AReplacementOnAnotherListedHostHasThatHostsRack`.

**Cost.** A host without a rack can no longer be added to a job that names racks, nor the reverse.
