# The C interface

## The problem

C callers need the whole contract at no more than 10% over C++, with no allocation for a message
that C++ would not make, and with binaries that survive new options.

## Choices

- **A handle is the C++ object's address,** and a callback is a function and a context, which fit
  inside `Function`. A post therefore adds one call and some checks.
- **Messages and offers are values.** A handle would cost an allocation for each, so the C++ object
  is built inside the C struct. C moves it by copying bytes, which holds as long as neither class
  points into itself.
- **Sets are made once** and named in a small by-value struct. A list on each receive would be
  sorted and copied each time.
- **Option structs begin with their size, and zero means the default,** as in Linux's extensible
  system calls. Against a version number and an init function, this needs no table of versions,
  suits designated initialisers, and lets a newer program run on an older library unless it uses
  a newer field. The cost: an option cannot be set to zero from C, except through the environment.
- **The exchange function gathers equal sizes** and is called twice, lengths first, so that it can
  be one call of `MPI_Allgather`.

## Measurements

`landfall run -n 2 -- bench_c_interface`: 4 KB messages on loopback, through each interface in turn
on one pair of nodes, medians of 21 rounds. The 32-core host was overloaded with other work, so both
runs are given.

| | C++ | C | C / C++ |
|---|---|---|---|
| Confirmed messages a second, 1,000 in flight | 438,000; 387,000 | 419,000; 415,000 | 0.96; 1.07 |
| Send to callback at 2,000 a second, median | 70.8; 79.9 us | 73.8; 80.9 us | 1.04; 1.01 |
| The same, p99 | 1,029; 374 us | 1,030; 328 us | 1.00; 0.88 |

Every difference is inside the rounds' quartiles, and none is over 10% against C. The p99 shows the
host's load more than either interface.

## A wrong guess

The test for allocations first compared totals over 1,000 rounds, and failed at random: the engine
allocates now and then, as timing has it. Counting only on posting threads and workers did not help.
It now compares the cheapest round of each interface, which is exact, and fails when one allocation
is planted in the C callback.
