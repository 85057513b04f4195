#!/bin/bash
# All processes of a job are killed after an epoch is saved, and before any has recorded that in the job directory.
# The next job must read that epoch's link. CONTROL=1 lets the job publish it first.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
source "$common_directory/shell_commands.sh"
variant=killed
directory=$work_directory/launch
mkdir "$directory"
pattern='^$'; [ -n "${CONTROL:-}" ] || pattern=' rename .*\.sealed$'
has_saved_file() { [ -L "$directory/result" ] || grep -qs FAILED "$work_directory/trace"; }

# The rename that commits a plan fails with ENOSPC, for which the job waits.
FAULT_PATTERN=$pattern FAULT_COUNT=1000000 FAULT_ERRNO=28 FAULT_TRACE=$work_directory/trace run_on_fault_mount "$directory" \
    sh -c 'echo $$ > "$0"; exec "$@"' "$work_directory/pid" "$respare" run --ranks 1 --checkpoint-interval 200ms \
    --failure-timeout 10s --events "$event_log" -- "$model" 'ln -s saved result' 'exit 1' 2> /dev/null &
wait_until has_saved_file
mapfile -t agent_pids < <(list_agent_pids "$event_log")
kill_together "${agent_pids[@]/#/-}" "$(< "$work_directory/pid")"
wait
wait_until has_no_agent

run_on_fault_mount "$directory" "$respare" run --ranks 1 --failure-timeout 10s -- "$model" 'readlink result || exit 2'
check_value "$(< "$directory.stdout")" saved
[ "$failure_count" = 0 ]
