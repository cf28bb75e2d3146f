# Processes that were replaced long ago kept two replacements out

**Found** by the recorded check of the promises, on seed 7 of `history/random_load.with_lanes`, in both runs. Two of three ranks
were killed and replaced at once. Both new processes waited until `join` failed with "1 of 3 ranks".

**Cause.** The log remembers each process that it has ended while that may have run, and counts its rank against a majority unless
the present holder answers as running. Only a view made it forget, so a job without views never did. Each of the two ranks had
earlier been replaced while it ran. The same count could refuse any later replacement or retirement.

**Fix.** A finished roll call shows what a view would: every holder rejects the old process, and if it had company, a majority has
answered and their leases are over. So in a job without views the replacement then enters its predecessors as ended, with a
`retire` entry that earlier releases read too. No roll call, lease or count has changed, and a replacement that dies in `join`
writes nothing.

**Not chosen.** A running rank could say which generations it has seen, with no entry. But one that joined later knows them only
from the log, which does not say whether their `join` returned. The entry is not written in a job with views, whose next view does
the same for all replacements at once.

**Test.** `keeper/old_evictions_block_replacements`, with a folder and with a keeper. It failed before the fix. No model has the new entry.
