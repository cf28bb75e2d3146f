# 50,000 pending allreduces took 540 MiB

**Found.** By a model-made test of the store and collectives.

**Cause.** Each posted all its receives at once.

**Fix.** A group uses 4,096 blocks of tags in turn, so later operations wait in the line that
already guards each block.

**Test.** `ManyAllreduces.BeginAFewThousandAtATime`. The script's busiest rank takes 197 MiB.

**Cost.** None below 4,096 pending.
