#!/bin/bash
# Stdout is a file on a file system that reports a failed write at the next fsync or close of the same descriptor. One write
# fails with EDQUOT. The job must print all text or fail. CONTROL=1 reports the error at once. Needs root and FUSE.
# shellcheck disable=SC1091,SC2154,SC2016
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory" || exit 2
mkdir disk launch
export FAULT_PATTERN=' write .*log' FAULT_INDEX=1 FAULT_ERRNO=122 FAULT_TRACE=$work_directory/trace
[ -n "${CONTROL:-}" ] || export DEFER_WRITE_ERRORS=1
run_on_fault_mount "$work_directory/disk" sh -c 'exec > log; cd ../launch; exec "$@"' sh \
    "$respare" run --ranks 1 --checkpoint-interval 300ms -- "$model"
grep -q FAILED trace || { echo "INVALID CASE: no write has failed"; exit 2; }
[ "$job_status" = 0 ] || { grep 'cannot write to stdout' disk.stderr && exit 0; exit 2; }
for ((line = 0; line < 10000; line++)); do printf 'line %06d %0200d\n' $line 0; done > expected
cmp expected disk/log && exit 0
echo "WRONG: status 0, but stdout has $(tr -dc '\0' < disk/log | wc -c) zero bytes"
exit 1
