#!/bin/bash
# Each step writes one name in an --unprotected-directory, links it into the launch directory and removes it. The file
# system reuses inode numbers and has no birth times, like NFS. Each link must keep its own step. CONTROL=1 uses a new
# source name in each step and keeps it, so no inode number is reused. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory" || exit 2
mkdir mount
truncate -s 128M disk
# Inodes of 128 bytes have no birth time. The two top directories allocate their inodes in separate groups.
mkfs.ext4 -q -I 128 -O ^flex_bg disk > /dev/null 2>&1 && mount -o loop disk mount || exit 2
trap 'umount --lazy "$work_directory/mount"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
mkdir mount/run mount/exchange
cd mount/run || exit 2
timeout 60 "$respare" run --ranks 1 --unprotected-directory ../exchange -- "$model" < /dev/null 2> "$work_directory/stderr" ||
    { cat "$work_directory/stderr"; exit 2; }
for step in {1..40}; do
    [ "$(cat "snapshot.$step")" = "step=$step" ] && continue
    echo "A LATER FILE HAS REPLACED THE SNAPSHOT: snapshot.$step has $(cat "snapshot.$step")"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ] || exit 1
echo RIGHT
