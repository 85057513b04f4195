#!/bin/bash
# A published sparse file, which has three blocks of data, grows by a hole of 128 MiB. The file system has 64 MiB, and the job
# must succeed, as under mpiexec. With CONTROL=1 it has 256 MiB. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch
mkdir "$launch_directory"
mount -t tmpfs -o "size=$([ -n "${CONTROL:-}" ] && echo 256M || echo 64M)" tmpfs "$launch_directory" || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory"
describe_records() { echo "$(cksum < records) allocated_mebibytes=$(($(stat -c %b records) / 2048))"; }

timeout 60 "${mpiexec[@]}" -n 1 "$model" < /dev/null || exit 2
expected="status=0 $(describe_records)"
rm records

close_gate 10
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 300ms --unrecoverable-timeout 10s -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until test -s records
open_gates
status=0
wait "$launcher_pid" || status=$?
actual="status=$status $(describe_records)"
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { tail -n 3 ../stderr; exit 1; }
