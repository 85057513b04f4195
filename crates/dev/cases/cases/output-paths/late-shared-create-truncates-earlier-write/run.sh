#!/bin/bash
# Under mpiexec, rank 0 writes its byte of a shared RESPARE_OUTPUT_CREATE before MPI_Finalize, and exits. The first request of
# rank 1 is for that name, and must keep that byte. With CONTROL=1 rank 1 has made another request while MPI was active.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
compile_c
cd "$work_directory" || exit 2
timeout 60 "${mpiexec[@]}" -n 2 sh -c '"$@" && touch exited' sh "$model" > log 2>&1 < /dev/null || { cat log; exit 2; }
actual=$(tr '\0' 0 < field.bin)
echo "expected bytes: 11; got: $actual"
[ "$actual" = 11 ]
