#!/bin/bash
# Stdout is a file that is opened for appending. A brief outage fails the seek before one of its writes, and then the write, whose
# error the file system defers to the sync. The job must print all lines and succeed. CONTROL=1 injects no fault. Needs root.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"
directory=$work_directory/job variant=append triggers=$work_directory/triggers
mkdir "$directory" "$triggers"

# The launcher warns on stderr once a write has failed, which ends the outage.
inject_outage() {
    wait_until grep -qs first "$directory/job.log"
    [ -n "${CONTROL:-}" ] || printf '%s' '^respare (getattr|write) /job\.log$' > "$triggers/fail-all"
    touch "$work_directory/started"
    wait_until grep -qs 'stdout is delayed\|job finished' "$directory.stderr"
    rm -f "$triggers/fail-all"
    touch "$work_directory/ended"
}
has_outage_ended="test -e $work_directory/ended"
[ -z "${CONTROL:-}" ] || has_outage_ended=true
inject_outage &
injector_pid=$!
# shellcheck disable=SC2016
DEFER_WRITE_ERRORS=1 FAULT_TRIGGERS=$triggers run_on_fault_mount "$directory" sh -c 'exec "$@" >> job.log' sh \
    "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 200ms -- "$model" \
    'echo first' "test -e $work_directory/started" 'echo second' "$has_outage_ended" 'echo third'
wait "$injector_pid" || exit 2
grep 'the job failed' "$directory.stderr" || true
check_value "status=$job_status stdout=$(xargs < "$directory/job.log")" 'status=0 stdout=first second third'
[ "$failure_count" = 0 ]
