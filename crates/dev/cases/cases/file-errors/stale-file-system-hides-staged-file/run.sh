#!/bin/bash
# The whole shared file system returns ESTALE for a moment, as a server does that has yet to export it again, and the rank looks
# for its own file in that time. The job must roll back. With CONTROL=1 the error is EIO. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
directory=$work_directory/launch event_log=$work_directory/events.jsonl
export FAULT_TRIGGERS=$work_directory/triggers FAULT_ERRNO=${OUTAGE_ERRNO:-116}
[ -z "${CONTROL:-}" ] || FAULT_ERRNO=5
mkdir "$directory" "$FAULT_TRIGGERS"
mkfifo "$work_directory/stdin"

has_read_or_waits() { grep -qs 'after the read' "$directory.stderr" || has_event_count "$event_log" outage_detected 1; }

# Its stdout is the job's stdin.
inject_outage() {
    wait_until grep -qs 'before the read' "$directory.stderr" >&2
    printf %s "${OUTAGE_PATTERN:-.}" > "$FAULT_TRIGGERS/fail-all"
    echo
    wait_until has_read_or_waits >&2
    rm "$FAULT_TRIGGERS/fail-all"
}

inject_outage > "$work_directory/stdin" &
injector_pid=$!
run_on_fault_mount "$directory" bash -c 'exec "$@" < "$0"' "$work_directory/stdin" \
    "$respare" run --ranks 1 --checkpoint-interval 10m --events "$event_log" -- "$model"
wait "$injector_pid" || exit 2
actual="status=$job_status $(cat "$directory.stdout")"
echo "expected status=0 forcing=7, got $actual"
[ "$actual" = "status=0 forcing=7" ] || { tail -n 4 "$directory.stderr"; exit 1; }
