# A rank whose publish in PMIx failed fell back to MPI alone

**Found** by a model-made review, and shown with a stand-in for `PMIx_Publish`.

**Cause.** It took any failure for a launcher without a table. The others waited for its entry for ever.

**Fix.** While it waits in MPI, it looks up the next rank's entry once a second. If that is there, it ends the job with PMIx's error.
If some ranks fail and some do not, one that failed has such a neighbour. It cannot go on instead, since MPI cannot cancel its collective.

**Test.** `graphs/publish_fails_on_one_rank_hangs`.

**What is left.** A rank whose look-ups fail too cannot tell this from a launcher without a table.

**Cost.** None where publishing works or is not supported.
