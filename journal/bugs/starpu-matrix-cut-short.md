# A StarPU matrix or block of 2^32 elements was cut short, with status 0

**Found** by a model-made test of the connectors. Both ends succeeded, in `starpu::send` and in StarPU-MPI, and only the first lines had arrived.

**Cause.** The adapters trusted `starpu_data_get_size`, which multiplies the dimensions in 32 bits.

**Fix.** They multiply the dimensions themselves, in 64 bits.

**Tests.** `adapters/large_matrix_is_cut_short` and `adapters/starpu_large_block_is_cut_short` failed before. Both are heavy, since a rank holds 4 GiB.
