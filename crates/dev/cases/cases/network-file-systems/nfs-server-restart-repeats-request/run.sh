#!/bin/bash
# The NFS server restarts between the execution of a request and its reply. CONTROL=1 loses the replies without a
# restart. LAUNCHER=mpiexec runs the plain program under the same faults.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
NFS_VERSION=${NFS_VERSION:-3} run_nfs_check "${LAUNCHER:-respare}"
