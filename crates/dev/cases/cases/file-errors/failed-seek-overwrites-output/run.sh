#!/bin/bash
# The file system returns EIO while the program seeks to the end of an output, for which a network file system asks its server.
# The program ignores that error and writes. The job must roll back. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.mpich -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"

# The errors last for that one call of the first generation, which makes up to three requests.
fault_count=100
[ -z "${CONTROL:-}" ] || fault_count=0
for variant in lseek fseek fallocate; do
    directory=$work_directory/$variant
    mkdir "$directory"
    printf 'day1\nday2\n' > "$directory/history"
    FAULT_PATTERN='^seek getattr .*/generation-0/files/history$' FAULT_COUNT=$fault_count FAULT_TRACE=$directory.trace run_on_fault_mount "$directory" \
        "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 4s -- "$model" "$variant"
    [ -n "${CONTROL:-}" ] || grep -q FAILED "$directory.trace" || { echo "INVALID CASE: no operation has failed"; exit 2; }
    actual="status=$job_status history=$(xargs < "$directory/history")"
    echo "$variant: expected status=0 history=day1 day2 day3, got $actual"
    [ "$actual" = "status=0 history=day1 day2 day3" ] || failure_count=1
done
exit "$failure_count"
