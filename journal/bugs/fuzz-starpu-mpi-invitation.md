# The library for StarPU-MPI trusted its peers' invitations and headers

**Found.** By the new `starpu_mpi` fuzzer, on its second input. The header's check came from reading the code.

**Cause.** An empty invitation to a barrier was read past its end. An offer's header could name any channel, even one of the
library's own. Only a faulty rank of the same job could send either.

**Fix.** Both end the process, and name the sender.

**Test.** `tests/fuzz/run 600 starpu_mpi` then found nothing in 4,999 inputs. That is few, since each input forks and joins two
nodes, and four in five ended early with a refusal.

**Cost.** One comparison for each offer.

## The same tests under the thread sanitizer

We preloaded GCC's runtime and a sanitized library into the 72 tests of tests/starpu_mpi that were not heavy, with
`TSAN_OPTIONS=ignore_noninstrumented_modules=1` to hide StarPU's and MPI's own accesses. All passed, with no report.
As a control, the lock of `Transfers::counts` was removed, and one test then gave nine reports.
