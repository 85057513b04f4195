#!/bin/bash
# The program makes hard links of one file, as for the members of an ensemble, and reads each once. Four times the links must
# take at most six times the file system operations. CONTROL=1 makes copies. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
creator='ln'
[ -z "${CONTROL:-}" ] || creator='cp'
operation_counts=()
for link_count in 10 40; do
    directory=$work_directory/links-$link_count
    mkdir "$directory"
    FAULT_COUNT=0 FAULT_PATTERN=none FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
        "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 10s -- "$model" \
        "echo grid > input; for index in \$(seq $link_count); do $creator input link-\$index; done; cat link-* > result"
    [ "$job_status" = 0 ] || exit 2
    operation_counts+=("$(grep -c copied-links "$directory.trace")")
done
echo "operations on link markers for 10 and 40 links: ${operation_counts[*]}"
((operation_counts[1] <= 6 * operation_counts[0])) || { echo "WRONG: the operations grow faster than the links"; exit 1; }
