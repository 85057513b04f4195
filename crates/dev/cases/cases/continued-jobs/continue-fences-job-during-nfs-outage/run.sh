#!/bin/bash
# The hosts of a running job lose the NFS server for longer than its lease, and another host starts a job with --continue.
# The voters answer, so that job must be refused and the first must finish. CONTROL=1 starts no second job. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
run_nfs_check
