#!/usr/bin/env bash
# shellcheck disable=SC2046  # Lists of words are split on purpose.
# A shared library may register its MPI datatype in a constructor. CONTROL=1 registers it from main.
source "$(dirname "$0")/../harness/runtimes.sh"
mpicc -shared -fPIC "$here/pair_type.c" -o libpair.so $(pkg-config --cflags --libs starpumpi-1.3) || broken "cannot build pair_type"
build_mpi pair_program -L. -Wl,-rpath,"$work" -lpair
compare 2 'datatype_register|constructor'
