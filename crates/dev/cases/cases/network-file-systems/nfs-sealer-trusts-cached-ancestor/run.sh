#!/bin/bash
# Worker 1 seals a new file whose ancestor is stale in its NFS cache. With CONTROL=1, worker 0 seals the file.
# LAUNCHER=mpiexec runs the plain program.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model" || exit 2
run_nfs_check "${LAUNCHER:-respare}"
