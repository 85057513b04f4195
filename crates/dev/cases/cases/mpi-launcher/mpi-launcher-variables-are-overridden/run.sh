#!/bin/bash
# The command of --mpi-launcher gives the ranks a preloaded library and an MCA parameter.
# CONTROL=1 has both in the job's environment instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model" -lm
cc -shared -fPIC "$case_directory/library.c" -o "$work_directory/library.so"
cd "$work_directory" || exit 2
launcher=("${mpiexec[@]}" -x "LD_PRELOAD=$work_directory/library.so" --mca btl 'self,tcp')
expected=$(timeout 30 "${launcher[@]}" -n 2 "$model" < /dev/null) || exit 2
[ -z "${CONTROL:-}" ] || export LD_PRELOAD=$work_directory/library.so OMPI_MCA_btl=self,tcp
actual=$(timeout 40 "$respare" run --ranks 2 --failure-timeout 5s --mpi-launcher "${launcher[*]} -n 2" -- "$model" < /dev/null) || exit 2
echo "expected: $expected"
echo "actual:   $actual"
[ "$actual" = "$expected" ] || { echo "the ranks lack variables of --mpi-launcher"; exit 1; }
