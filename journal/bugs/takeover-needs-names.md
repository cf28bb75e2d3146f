# A takeover needed every host's name, and commands gave up on a slow name server

**Found** by a model-made test of other systems' bug reports, and of limits. A newcomer whose name nobody could resolve won an
election, and the others ended their ranks. With lookups of 2 s, a takeover of 64 hosts took 22 to 27 s. With a silent first name
server, `drain` and `abort` failed, and a host that returned got no rank.

**Cause.** The ledger and the office had only names. Each try of a command made a new resolver, and dropped it before its answer
came.

**Fix.** An agent tells the address at which it has met another host: that of its call, or that to which ssh came by the host's own
name. The ledger, the office and the keeper's file have it, and the name is a second way. A thread keeps its resolver, and the time
for a call begins when its name is known, for up to 15 s.

**Cost.** A command takes up to 15 s more to fail when no name server answers. The first supervisor of a detached job is still known
only by name.

**Test.** `pool/newcomer_without_a_name_takes_over` and `pool/slow_names_hide_the_job`.
