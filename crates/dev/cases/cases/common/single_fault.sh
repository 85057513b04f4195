# Runs a script on a file system whose operations fail as the FAULT_* variables say. Source it after common.sh.
# shellcheck shell=bash disable=SC1091,SC2034,SC2154
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
[ -z "${CONTROL:-}" ] || export FAULT_COUNT=0

# check_fault VARIANT FAULT_PATTERN SCRIPT: SCRIPT ignores errors, and must write "right" to the file `result`.
check_fault() {
    local directory=$work_directory/$1
    variant=$1
    mkdir "$directory"
    FAULT_PATTERN=$2 FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
        "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 4s -- "$model" "$3; true"
    [ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
    check_value "$job_status $(cat "$directory/result" 2> /dev/null)" '0 right'
}
