#!/bin/bash
# respare is installed in a home directory on NFS 3. While a job runs, a login host installs the same build again, as
# `make install` does, and then one worker crashes. The job must recover. CONTROL=1 installs nothing. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
NFS_VERSION=${NFS_VERSION:-3} run_nfs_check
