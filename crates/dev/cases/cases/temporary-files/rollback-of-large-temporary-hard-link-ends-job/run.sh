#!/bin/bash
# A temporary file has two names before the job, and over an eighth of the free space. A rank appends a line per step, and its node
# dies. The job must succeed, with every line once under both names. With CONTROL=1 the file is small. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
