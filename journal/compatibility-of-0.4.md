# Old programs, old files and bad input, before 0.4

The counts are of commit 97162e73, on three cores of a crowded host. So none of them is a timing.

## The programs of 0.3

Each was built outside the checkout, against the unpacked Debian package.

| From 0238eb5 | Result |
|---|---|
| The 29 blocks of C and C++ in its documents | 24 build and run word for word, inside 14 programs. One uses OpenMP's `Throttle`, which has an upgrade step. One is plain MPI, and three use the test harness |
| Its 8 examples | 7 build and run. The OpenMP one needs the same upgrade step |
| Its tomography example under `--restart`, with two ranks killed | The same result as without faults |

The C blocks for a queue's `push` and for an exchange were only compiled. The old Slurm recipe was not run: its upgrade step is to copy the new one.
The same binaries also ran on the library of 22f79a1b.

## Stored files

0.1.0 (fabbdf8) and 0238eb5 each generated, prepared and ran all seven shapes, on 4 and 7 ranks with 300 tasks for each. All 28 graph files and all 28
folders of parts gave their old digest, and `generate` still writes the same bytes. A repeat at 22f79a1b had time for 23 of the 28, which agreed too.

## Ways of getting it

`FetchContent`, as documented, had built the library without optimisation. Landfall's own files now get `-O2` where a project has chosen nothing. Setting a
default build type would have changed that project's flags too.

The package, and a `FetchContent` project with no build type, each ran the seismic graph of 520,000 tasks on 8 ranks at 10 Gbit/s. Both gave
`4c07c61824da3bdf`, as 0.1.0 does. `tests/install/run` passed 14 of 14.

The packaged StarPU-MPI library had crashed at the start on a StarPU 1.3.10 that was built from source. It kept a `starpu_conf` on its stack, and that struct
grows with StarPU's limit on workers. The first row is of the mended library (917a0a6a), and the second of one built for that StarPU just before:

| StarPU's own MPI tests and examples | Pass | Skip themselves | Fail or time out on Open MPI too | Fail only here |
|---|---|---|---|---|
| 1.3.10 | 76 | 1 | 4 | 0 |
| 1.4.12 | 112 | 3 | 2 | 0 |

## Fuzzing

Nine of the [fuzzers](../docs/internals/testing.md#kinds-of-test) are new. In a last round of 75 s each, none found anything:

| Fuzzer | Inputs | Fuzzer | Inputs |
|---|---|---|---|
| `handshake` | 1,863,772 | `trunk` | 45,977 |
| `log` | 1,657,701 | `environment` | 32,593 |
| `checkpoint` | 1,572,235 | `hosts` | 26,020 |
| `hotline` | 102,084 | `part` | 24,297 |
| `node_list` | 73,264 | `observation` | 22,179 |
| `graph` | 69,627 | `store` | 11,197 |
| `keeper` | 65,583 | `frame` | 659 |

That is a short search, above all for `frame`, which had some 10,000 more inputs in earlier rounds. Those rounds found these bugs, which are mended. Each needs a
member of the job that sends nonsense behind a sound checksum.

| Input | Effect |
|---|---|
| A founding entry whose ranks are out of order | The keeper read out of bounds |
| A second founding of one run | The keeper made one entry for ever, since it reached the other job |
| A crashed process with the right life and an older generation | The same, since the log ignored its retirement |
| `AskAgain` for the largest bucket number | The store walked past the end of its asks |
| Absurd times in an answer to `top` or `trace` | Signed overflows |

The simulator's rogue member had picked frames by number, and the numbers had moved. So it sent no grant or receipt on a bulk connection, and no sound push.
Lists of covered functions showed another blind spot: from an empty corpus, `part` never got past its header and `frame` never reached a chunk. Check those
lists (`-print_coverage=1`) before trusting a count.

These are not fuzzed:

- The metrics endpoint's HTTP, which Boost.Beast parses, and the JSON of `landfall status`.
- What the gathering ranks report to each other, and the answers to a replacement's roll call.
- The messages of collectives, of checkpoints and of the StarPU-MPI library.
- A chain of relays, which `frame` did not reach.
- Running a part, or resuming from a checkpoint, whose checksum is sound and whose contents are not.

## Repeated logic

A search for runs of six like lines in 1,473 files gave 113 pairs. Three were the same to the letter, all in tests. Comparing the words of whole functions found
two copies worth merging: ending the process, and appending a struct's bytes. Three functions had no caller. Helpers of one to five lines, such as a duration in seconds or
reading a clock, still have a few copies each.
