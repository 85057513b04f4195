#!/bin/bash
# One write to a copy that respare makes fails with EDQUOT, which only close or fsync reports, as close(2)
# allows. Expected: the result of mpiexec, or a nonzero status with the original file intact.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
compile_c
export DEFER_WRITE_ERRORS=1 FAULT_ERRNO=122
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN=' write .*/copy-[0-9a-f]+$'

# describe_run LABEL VARIANT LAUNCHER...
describe_run() {
    local directory=$work_directory/$1-$2 file
    mkdir "$directory"
    head -c 600000 /dev/zero | tr '\0' x > "$directory/data"
    run_on_fault_mount "$directory" "${@:3}" "$model" "$2"
    file=$(cd "$directory" && echo data*)
    xargs <<< "status=$job_status file=$file nonzero_bytes=$(tr -d '\0' < "$directory/$file" | wc -c) $(cat "$directory.stdout")"
}

for variant in read update rename; do
    expected=$(describe_run plain $variant "${mpiexec[@]}" -n 2)
    actual=$(describe_run protected $variant "$respare" run --ranks 2 --failure-timeout 10s --)
    if [[ $actual == "$expected" || $actual == "status=1 file=data nonzero_bytes=600000" ]]; then
        echo "$variant: RIGHT: $actual"
    else
        echo "$variant: WRONG: $actual, expected $expected"
        failure_count=$((failure_count + 1))
    fi
done
exit $((failure_count > 0))
