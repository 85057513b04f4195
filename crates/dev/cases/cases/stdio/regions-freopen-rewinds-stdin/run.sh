#!/bin/bash
# With regions, freopen of stdin with a null path or with /dev/stdin must continue at the next byte, as for the pipe of
# mpiexec. CONTROL=1 omits those calls.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
cd "$work_directory" || exit 2
printf "1.5 2.5 3.5" > input
actual=$(timeout 60 "$respare" run --ranks 1 --snapshot regions -- "$model" < input 2> stderr) || { cat stderr; exit 2; }
echo "expected records: 1.5 2.5 3.5; got: $actual"
[ "$actual" = "1.5 2.5 3.5" ]
