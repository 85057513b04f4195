#!/bin/bash
# An XFS disk has 20 MiB left when the program writes 64 MiB, and the user then frees space. The job must write the file again.
# With CONTROL=1 the disk is a tmpfs. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch event_log=$work_directory/events.jsonl
mkdir "$launch_directory"
if [ -n "${CONTROL:-}" ]; then
    mount -t tmpfs -o size=300M tmpfs "$launch_directory" || exit 2
else
    truncate --size 300M "$work_directory/disk"
    mkfs.xfs -q "$work_directory/disk" || exit 2
    mount -o loop "$work_directory/disk" "$launch_directory" || exit 2
fi
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory" || exit 2

export GATE_FILE_1=$work_directory/gate-1 GATE_FILE_2=$work_directory/gate-2
touch "$GATE_FILE_1" "$GATE_FILE_2"
timeout -k 5 90 "$respare" run --ranks 1 --parity 1 --checkpoint-interval 10m --events "$event_log" \
    -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
has_written_or_waited() { grep -q "write has returned" ../stderr || has_event_count "$event_log" outage_detected 1; }

wait_until has_event_count "$event_log" epoch_saved 1
fallocate --length $(($(df --block-size 1 --output=avail . | tail -n 1) - (20 << 20))) filler || exit 2
rm "$GATE_FILE_1"
wait_until has_written_or_waited
echo "available blocks after the write: $(stat --file-system --format %a .)"
rm filler "$GATE_FILE_2"
status=0
wait "$launcher_pid" || status=$?

length=$(stat --format %s result || true)
echo "expected status=0 length=$((64 << 20)), got status=$status length=$length"
[ "$status" = 0 ] || { tail -n 4 ../stderr; exit 2; }
[ "$length" = $((64 << 20)) ] || { echo "WRONG: the job succeeds with a truncated result"; exit 1; }
