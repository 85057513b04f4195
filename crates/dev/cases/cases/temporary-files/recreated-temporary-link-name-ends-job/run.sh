#!/bin/bash
# The program hard-links an input into TMPDIR, removes that link, and creates an unrelated file with the same name, which ext4
# gives the freed inode number. The job must succeed. CONTROL=1 uses another name. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2016,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
# On a private file system, no other process takes the inode number.
mkdir "$work_directory/mount"
truncate -s 32M "$work_directory/image"
{ mkfs.ext4 -q -J size=4 "$work_directory/image" && mount -o loop "$work_directory/image" "$work_directory/mount"; } || exit 2
trap 'umount -l "$work_directory/mount"; rm -rf "$work_directory" || true' EXIT
mkdir "$work_directory"/mount/{launch,temporary}
cd "$work_directory/mount/launch" || exit 2
export TMPDIR=$work_directory/mount/temporary SECOND_NAME=work
[ -z "${CONTROL:-}" ] || SECOND_NAME=other
echo old > input
command='ln input "$TMPDIR/work"; cat "$TMPDIR/work" > result; rm "$TMPDIR/work"
    echo new > "$TMPDIR/$SECOND_NAME"; cat "$TMPDIR/$SECOND_NAME" >> result'
variant="recreated name" status=0
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" "(set -e; $command) || exit 2" \
    2> "$work_directory/stderr" < /dev/null || status=$?
[ $status = 0 ] || tail -n 1 "$work_directory/stderr"
check_value "$status $(cat input result 2> /dev/null | xargs)" '0 old old new'
[ "$failure_count" = 0 ]
