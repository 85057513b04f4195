#!/bin/bash
# Needs root. With regions, a script in /usr/share is replaced, as by a package upgrade. A restore must use the first
# version. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
