#!/bin/bash
# One write of a copy to an output fails with EIO, and the program ignores that. The job must roll back and write the whole
# file, as it does after a failed `write`. CONTROL=1 injects no fault. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN='^model write .*/result$' FAULT_INDEX=3

for variant in copy_file_range sendfile; do
    directory=$work_directory/$variant
    mkdir "$directory"
    head -c 1M /dev/urandom > "$directory/input"
    run_on_fault_mount "$directory" "$respare" run --ranks 1 --failure-timeout 10s -- "$model" "$variant"
    expected="status=0 $(cksum < "$directory/input")" actual="status=$job_status $(cksum < "$directory/result" || true)"
    echo "$variant: expected $expected, got $actual"
    [ "$actual" = "$expected" ] || failure_count=1
done
exit "$failure_count"
