#!/bin/bash
# A program that sends its MPI-IO output to /dev/null must run. No node is killed. CONTROL=1 writes a regular file.
source "$(dirname "$0")/../../common/common.sh"
output_path=/dev/null
[ -z "${CONTROL:-}" ] || output_path=diagnostics
for implementation in ${MPI_IMPLEMENTATIONS:-openmpi mpich}; do
    compare_with_mpi "$implementation" "$implementation" --kill-count 0 --command "$model" "$output_path"
done
exit $((failure_count > 0))
