#!/bin/bash
# Four workers list an input directory of 2,000 files once, and the job writes one file. The file system has 5,000 free
# inodes, and the job must succeed, as under mpiexec. With CONTROL=1 it has 50,000. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
input_count=2000
free_inode_count=$([ -n "${CONTROL:-}" ] && echo 50000 || echo 5000)
launch_directory=$work_directory/launch
mkdir "$launch_directory"
mount -t tmpfs -o "nr_inodes=$((input_count + free_inode_count))" tmpfs "$launch_directory" || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory"
mkdir forcing
seq -f 'forcing/day-%.0f.nc' "$input_count" | xargs touch

timeout 60 "${mpiexec[@]}" -n 4 "$model" < /dev/null || exit 2
expected="status=0 result=$(cat result)"
rm result

status=0
timeout -k 5 90 "$respare" run --ranks 4 --unrecoverable-timeout 10s -- "$model" < /dev/null 2> ../stderr || status=$?
actual="status=$status result=$(cat result 2> /dev/null || true)"
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { tail -n 1 ../stderr; df -i . | tail -n 1; exit 1; }
