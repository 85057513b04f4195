#!/bin/bash
# Needs root. A wrapper replaces an earlier job's 60 MiB file in a TMPDIR of 100 MiB. With CONTROL=1 there is no such file.
# shellcheck disable=SC1091,SC2016,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
cd "$work_directory" || exit 2
mkdir run temporary
mount -t tmpfs -o size=100M tmpfs temporary || exit 2
trap 'umount --lazy "$work_directory/temporary"; rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory/temporary STEP_MICROSECONDS=0
cd run || exit 2
head -c 60M /dev/zero > mesh
is_control || cp mesh "$TMPDIR"
status=0
timeout 40 "$respare" run --ranks 2 --spares 0 -- bash -c \
    'set -e; if [ "$RESPARE_RANK" = 0 ]; then rm -f "$TMPDIR/mesh"; cp mesh "$TMPDIR"; fi; exec "$MODEL" .' \
    < /dev/null > /dev/null 2> ../stderr || status=$?
echo "expected status=0, got status=$status: $(tail -n 1 ../stderr)"
[ "$status" = 0 ]
