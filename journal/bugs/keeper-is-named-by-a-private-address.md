# Behind address translation, one crash ended the job

**Found.** By a model-made test of the fixes to the takeover. 0.6 did not have it.

**Showed.** The hosts file had public addresses, which a router translated. When the rank beside the
supervisor crashed, the others found no keeper, and the job gave 1.

**Cause.** To do without a name server, the keeper was named by its host's own end of a connection.
Others could not reach that, and only a relay through that rank had hidden it.

**Fix.** The keeper is named by that address and by its name in the hosts file. A rank does not wait
for the name while it has the address.

**Test.** `agents/hosts_behind_nat`.

**Cost.** Behind a translation, a rank's first call to a keeper takes 200 ms longer.
