# Each move used up a port, or took that of another rank

**Found.** By model-made tests of drains and of a job's age.

**Showed.** With one port for each slot, the second move onto a host made every later process fail
with "the ports 7000 to 7000 are too few". With the default ports, a dropped successor changed the
port of a running rank, so its next stage did not form. A rank that moved onto a host in use got the
port of the rank that was there, and a resume then failed.

**Cause.** Ranks replayed a history of all moves, and gave each its host's next port. That ignored
the listed ranks, never freed a port, and counted successors that came to nothing.

**Fix.** A port belongs to a berth. The launcher numbers each host's slots once, tells each process
its own berth, and keeps one line for each rank that has moved. A successor gets that line when it
is adopted. It checks its port before it says that it is up, and founds no stage before adoption.

**Test.** `pool/moves_need_no_more_ports`, `pool/moved_rank_has_the_port_of_its_slot` and
`pool/drain_spans_many_stages`.

**Cost.** A joining rank reads the table every 50 ms at most, in place of one `stat` for each call.
