#!/bin/bash
# One access call of the agent fails with EIO while the program opens a file for writing. The job must roll back, and must not
# tell the program that it lacks a permission. CONTROL=1 injects no error. Needs the permission to mount.
# shellcheck disable=SC1091,SC2016,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
# shellcheck disable=SC2046
cc -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/access_file_system.c" -o "$work_directory/fault_file_system" \
    $(pkg-config --cflags --libs fuse3)
mpifort.openmpi -O1 "$case_directory/model.f90" -o "$work_directory/fortran_model" || exit 2

# check_fault VARIANT FAULT_PATTERN EXPECTED COMMAND...: compares the job's status, and the stdout of `result_command`.
check_fault() {
    local directory=$work_directory/$1
    variant=$1
    mkdir "$directory"
    echo old > "$directory/history"
    FAULT_PATTERN=$2 FAULT_TRACE=$directory.trace FAULT_COUNT=$([ -n "${CONTROL:-}" ] && echo 0 || echo 1) \
        run_on_fault_mount "$directory" "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval never -- "${@:4}"
    [ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
    grep -h '^\[rank' "$directory.stderr" | head -n 3 || true
    check_value "$job_status $(cd "$directory" && eval "$result_command" 2>&1 | xargs)" "$3"
}

result_command='cat history'
check_fault shell ' access /history$' '0 old new' "$model" 'echo new >> history; true'
check_fault fortran ' access /history$' '0 old new' "$work_directory/fortran_model"
[ "$failure_count" = 0 ]
