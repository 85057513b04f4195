#!/bin/bash
# PATH has a directory on a mount that the job does not need, and on which every call fails: with ESTALE, as after the removal of
# an NFS export, or with ENOKEY. The program writes a file beside its launch directory, and runs `date`. The job must
# succeed, as a plain run does. With CONTROL=1 the mount works. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2034,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'rm -rf "$work_directory" "$root_directory"' EXIT
fault_count=100000000
[ -z "${CONTROL:-}" ] || fault_count=0

for error_number in ${ERROR_NUMBERS:-116 126}; do
    variant=errno-$error_number
    mkdir -p "$root_directory/$variant"/{backing,software,launch}
    cd "$root_directory/$variant/launch"
    FAULT_PATTERN=. FAULT_COUNT=$fault_count FAULT_ERRNO=$error_number "$work_directory/fault_file_system" ../backing "${PWD%/*}/software" &
    server_pid=$!
    wait_until grep -qF "${PWD%/*}/software" /proc/self/mounts
    script="echo 1 > ../restart; PATH=${PWD%/*}/software/bin:\$PATH; date +complete > result"
    sh -c "$script && rm result ../restart" || exit 2
    status=0
    timeout -k 5 40 "$respare" run --ranks 1 --unrecoverable-timeout 5s -- "$model" "$script" < /dev/null 2> ../stderr || status=$?
    kill "$server_pid"
    wait "$server_pid" || true
    check_value "$status $(cat result 2> /dev/null)" '0 complete'
    grep 'the job failed.*software' ../stderr && echo "AN UNRELATED MOUNT HAS ENDED THE JOB"
done
[ "$failure_count" = 0 ]
