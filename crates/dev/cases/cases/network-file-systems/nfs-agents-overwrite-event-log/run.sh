#!/bin/bash
# Agents that share an event log on NFS must not overwrite each other's lines. CONTROL=1 puts it on a local file system.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check
