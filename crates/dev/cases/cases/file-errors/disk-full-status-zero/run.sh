#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. Needs root, for a mount namespace. The second file system has 32 MiB, which
# suffices under mpiexec; with CONTROL=1 it has 64 MiB. Expects the complete table, or else exit status 1.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
cd "$work_directory"
mpifort.openmpi -O1 "$case_directory/model.f90" -o "$model"
mkdir run second
mount -t tmpfs -o "size=$([ "${CONTROL:-}" = 1 ] && echo 64M || echo 32M)" tmpfs second
trap 'umount --lazy "$work_directory/second"; rm -rf "$work_directory"' EXIT
head -c 12M /dev/urandom > second/grid
cd run
ln -s ../second scratch
timeout 30 "${mpiexec[@]}" -n 2 "$model" < /dev/null
expected_length=$(stat -c %s scratch/table)
rm scratch/table
status=0
timeout 90 "$respare" run --ranks 2 --unrecoverable-timeout 15s -- "$model" < /dev/null 2> ../stderr || status=$?
length=$(stat -c %s scratch/table 2> /dev/null || echo 0)
echo "expected $expected_length bytes or exit status 1, got $length bytes and exit status $status"
{ [ "$status" = 1 ] && grep -q 'the output disk is full' ../stderr; } || [ "$status,$length" = "0,$expected_length" ]
