#!/bin/bash
# The disk with the event log is full while a line crosses a block boundary, and the user then frees it. Every line of the log
# must be one JSON object. CONTROL=1 leaves the disk free. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
log_directory=$work_directory/logs events=$work_directory/logs/events.jsonl
mkdir "$log_directory" "$work_directory/launch"
mount -t tmpfs -o size=1M tmpfs "$log_directory" || exit 2
trap 'umount --lazy "$log_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$work_directory/launch" || exit 2
close_gate 30
timeout -k 5 90 "$respare" run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 100ms --events "$events" -- "$model" 0 \
    < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$events" epoch_saved 1
[ -n "${CONTROL:-}" ] || cat /dev/zero > "$log_directory/filler" 2> /dev/null || true
block_end=$((($(stat -c %s "$events") / 4096 + 1) * 4096))
has_reached_block_end() { [ "$(stat -c %s "$events")" -ge "$block_end" ]; }
wait_until has_reached_block_end
rm -f "$log_directory/filler"
open_gates
wait "$launcher_pid" || { tail ../stderr; exit 2; }
python3 - "$events" <<'PYTHON'
import json, sys
for number, line in enumerate(open(sys.argv[1]), 1):
    try:
        json.loads(line)
    except ValueError:
        sys.exit(f"EVENT LOG HAS AN INVALID LINE, number {number}: {line[:200]}")
PYTHON
