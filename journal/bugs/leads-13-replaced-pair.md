# Two replaced processes go on exchanging messages behind a cut

**Found** by a model-made test: find 13 of [its finds](../finds/leads.md). **Not fixed:** no lease can go with
the other promises. This is an argument, and no lease was built.

Take two runs in which ranks 3 and 4 lose their links to all others, the keeper included, at one moment.

- In the first, the other hosts have lost power. Both are still ranks, and healthy. Messages are promised to
  move while the keeper is down, and a node loses a peer only on its own evidence. So their send must succeed.
- In the second, the others run on and replace them. There the send should fail.

The two processes see the same packets at the same times in both runs, so they act alike. A lease that ends
the send in the second run ends it in the first. A lease from the keeper stops every job whose keeper is down.
One that most ranks can also renew stops the survivors of any fault that takes the keeper and half of the job.
The only other way is to replace nobody who cannot be reached, and then no lost host could be replaced.

A job folder that both can still read would tell the runs apart. But a cut may take its mount too, a job
with a hosts file has none, and every rank would have to poll it.

What holds is that no rank hears the two, that they can commit nothing, and that they get `replaced` when
the cut heals. `leads/replaced_pair_goes_on` stays marked.
