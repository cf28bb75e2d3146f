# What users of 0.5 keep in 0.6

These are model-made checks of 3628c505's programs and files, outside the checkout and against the unpacked Debian package of 732eab59.

## Programs

| From 3628c505 | Result |
|---|---|
| Its examples: `hello`, `rays`, `survivor`, the three adapters', both from MPI, and the tomography | They build unchanged, and run with status 0 |
| The tomography under `--restart`, with a rank killed | The same files as without the fault |
| The 33 blocks of C and C++ in its user documents that call Landfall | They compile word for word, once the names that they assume are declared. They were not run |

The old Slurm recipe was not run, since its upgrade step is to copy the new one.

## Stored files

3628c505 generated and prepared all seven shapes, on 4 ranks with 1,200 tasks. Each file and each folder of parts gave its old digest, and `generate` still
writes the same bytes. An old replay of 100,000 tasks was killed after its first checkpoint. The new one resumed from that folder, and gave the calm run's
`0180484809a63227`. The tests hold the folders and logs of earlier releases.

## Ways of getting it

The package, and a `FetchContent` project with a git URL of 6ff9185b, each ran the seismic graph of 520,000 tasks on 8 ranks at 10 Gbit/s. Both gave
`4c07c61824da3bdf`, as 0.1.0 does.

## Two tools had stopped working with old versions

Nothing in CI builds an earlier commit. So `bench/gate` no longer built against 0.5, since one of its programs used an urgent channel, and `bench/build-earlier`
lacked a new header. Both are mended.
