#!/bin/bash
# After a saved epoch, the program first writes to a second file system. One call of the agent's test of that file system
# fails, with EDQUOT or EIO. The job must roll back and succeed. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/single_fault.sh"

for specification in symlink:122 rename:5; do
    variant=${specification%:*}
    directory=$work_directory/$variant
    mkdir "$directory" "$directory.launch"
    # Below /tmp, a directory outside the launch directory is not staged, so the job uses the mount at /mnt.
    ln -s /mnt "$directory.launch/RESTART"
    # shellcheck disable=SC2016
    FAULT_PATTERN="^output $variant .*/probe-" FAULT_ERRNO=${specification#*:} FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
        unshare --mount sh -c 'mount --bind . /mnt && cd "$0" && exec "$@"' "$directory.launch" \
        "$respare" run --ranks 1 --checkpoint-interval 200ms --failure-timeout 4s --events "$directory.events" -- "$model" \
        "grep -q epoch_saved $directory.events" 'echo right > RESTART/result; true'
    [ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
    grep 'respare: error' "$directory.stderr" || true
    check_value "$job_status $(cat "$directory/result" 2> /dev/null)" '0 right'
done
[ "$failure_count" = 0 ]
