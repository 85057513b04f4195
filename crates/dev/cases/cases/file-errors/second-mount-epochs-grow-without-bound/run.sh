#!/bin/bash
# Needs root. The results are on a bind mount of the same disk; with CONTROL=1 they are on the launch directory's mount.
# shellcheck disable=SC1091,SC2016,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
cd "$work_directory" || exit 2
mkdir run second
if ! is_control; then
    mount --bind second second || exit 2
    trap 'umount --lazy "$work_directory/second"; rm -rf "$work_directory"' EXIT
fi
cd run || exit 2
ln -s ../second results
status=0
touch ../events
export STOP_FILE=$work_directory/stop
# With the bug, each epoch takes several times as long as the one before, so the job reaches its timeout.
timeout 50 "$respare" run --ranks 3 --spares 0 --checkpoint-interval 300ms --events ../events -- "$model" \
    < /dev/null 2> ../stderr &
job_pid=$!
while kill -0 "$job_pid" 2> /dev/null && [ "$(grep -sc epoch_saved ../events)" -lt 20 ]; do sleep 0.1; done
touch "$STOP_FILE"
wait "$job_pid" || status=$?
epoch_count=$(grep -c epoch_saved ../events || true)
echo "expected status=0 and epoch_count>=20, got status=$status and epoch_count=$epoch_count after $SECONDS s"
[ "$status" = 0 ] && [ "$epoch_count" -ge 20 ]
