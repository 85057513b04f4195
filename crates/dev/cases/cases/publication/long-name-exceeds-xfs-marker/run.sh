#!/bin/bash
# The program writes below a relative path of about 1,250 bytes on XFS. CONTROL=1 uses about 750. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
cd "$work_directory" || exit 2
{ truncate -s 320M image && mkfs.xfs -q image && mkdir xfs && mount -o loop image xfs; } || exit 2
trap 'umount --lazy "$work_directory/xfs"; rm -rf "$work_directory"' EXIT
path=.
for index in $(seq "$([ "${CONTROL:-}" = 1 ] && echo 3 || echo 5)"); do
    path+=$(printf '/%0250d' "$index")
    echo "0 mkdir $path"
done > operations
echo "0 put $path/result wct 0 100 1" >> operations
mkdir xfs/plain xfs/protected
(cd xfs/plain && timeout 30 "${mpiexec[@]}" -n 2 "$model" ../../operations < /dev/null > /dev/null) || exit 2
status=0
(cd xfs/protected && timeout 30 "$respare" run --ranks 2 -- "$model" ../../operations) < /dev/null > /dev/null 2> stderr || status=$?
echo "status=$status, expected 0: $(tail -n 1 stderr)"
[ "$status" = 0 ] && cmp -s "xfs/plain/$path/result" "xfs/protected/$path/result" || exit 1
