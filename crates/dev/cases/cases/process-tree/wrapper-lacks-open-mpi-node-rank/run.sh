#!/bin/bash
# A wrapper reads OMPI_COMM_WORLD_NODE_RANK, which Open MPI's mpiexec sets, under `set -u`.
# CONTROL=1 reads OMPI_COMM_WORLD_LOCAL_RANK.
# shellcheck disable=SC1091,SC2154,SC2317
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=2 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
variable_name=OMPI_COMM_WORLD_NODE_RANK
[ -z "${CONTROL:-}" ] || variable_name=OMPI_COMM_WORLD_LOCAL_RANK
cat > "$work_directory/wrapper" <<SCRIPT
set -eu
if [ "\$OMPI_COMM_WORLD_RANK" = 0 ]; then echo "\$$variable_name" > device; fi
exec "$model"
SCRIPT

run_wrapper() {
    timeout 60 "$@" bash "$work_directory/wrapper" > /dev/null
    echo "status=$? device=$(cat device)"
}

compare_launchers "wrapper with $variable_name" run_wrapper
exit $((failure_count > 0))
