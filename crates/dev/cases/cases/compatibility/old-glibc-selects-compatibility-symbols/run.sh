#!/bin/bash
# The program runs with the loader and the libraries of glibc 2.34. CONTROL=1 uses the system's, which must be 2.36 or later.
# glibc 2.34 is the conda package sysroot_linux-64=2.34, in glibc-2.34 of the MPI directory or else installed here.
source "$(dirname "$0")/../../common/common.sh"
mpi_directory=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}
library_path=$mpi_directory/mpich5/lib loader_options=()
if [ -z "${CONTROL:-}" ]; then
    prefix=$mpi_directory/glibc-2.34
    if [ ! -d "$prefix" ]; then
        prefix=$work_directory/glibc-2.34
        install_glibc() { micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge sysroot_linux-64=2.34 "$@"; }
        install_glibc --offline || install_glibc || exit 2
    fi
    glibc_directory=$prefix/x86_64-conda-linux-gnu/sysroot/lib64
    library_path=$glibc_directory:$library_path loader_options=("-Wl,--dynamic-linker=$glibc_directory/ld-linux-x86-64.so.2")
fi
MPICH_CC=gcc "$mpi_directory/mpich5/bin/mpicc" -O1 -w -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" \
    -Wl,-rpath,"$mpi_directory/mpich5/lib" "${loader_options[@]}" || exit 2
mkdir -p "$work_directory"/{launch,tree/first,tree/second} && cd "$work_directory/launch"
expected=$(LD_LIBRARY_PATH=$library_path "$model" "$work_directory/tree") || exit 2
actual=$(timeout -s KILL 60 "$respare" run --ranks 1 --unprotected-directory "$work_directory/tree" -- \
    -x "LD_LIBRARY_PATH=$library_path" "$model" "$work_directory/tree" < /dev/null 2> ../stderr) || { tail -n 2 ../stderr; exit 2; }
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
