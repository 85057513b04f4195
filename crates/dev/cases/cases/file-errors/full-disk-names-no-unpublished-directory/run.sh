#!/bin/bash
# A job that fails on a full disk must name its unpublished output. CONTROL=1 fails by a refusal instead. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
mkdir "$work_directory/launch"
mount -t tmpfs -o size=8M tmpfs "$work_directory/launch"
trap 'umount --lazy "$work_directory/launch"; rm -rf "$work_directory"' EXIT
cd "$work_directory/launch" || exit 2
printf '0 put result wct 0 100000 1\nawait 1\n' > ../operations
[ "${CONTROL:-}" != 1 ] || echo "0 sh mkfifo pipe" >> ../operations
timeout --foreground -k 5 90 "$respare" run --ranks 2 --checkpoint-interval never --failure-timeout 5s --unrecoverable-timeout 15s -- \
    "$model" ../operations ../release < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
wait_until grep -q 'await 1' ../stderr
[ "${CONTROL:-}" = 1 ] || head -c 8M /dev/zero > filler 2> /dev/null || true
echo > ../release
status=0
wait "$job_pid" || status=$?
[ "$status" != 0 ] || { echo "INVALID CASE: the job succeeded"; exit 2; }
directory=$(sed -n 's/.*unpublished output is in //p' ../stderr)
echo "status=$status unpublished_directory=${directory:-none}"
tail -n 4 ../stderr
grep -rqs 'put result' ../stdout ../stderr . || { echo "the stdout of rank 0 is lost"; failure_count=1; }
[ -s "$directory/files/result" ] || { echo "no named directory has the file result"; failure_count=1; }
[ "$failure_count" = 0 ]
