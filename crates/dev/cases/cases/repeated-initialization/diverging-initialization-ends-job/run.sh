#!/bin/bash
# Needs root. With regions, a repeated wrapper chooses another name, link target or argument, or a library in a system
# directory is upgraded. The job must stop and name the difference, unless that is only a temporary name.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
