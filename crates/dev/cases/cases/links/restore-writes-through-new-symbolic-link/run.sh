#!/bin/bash
# While a rank restores its first scratch file, another process replaces the directory of its second with a symbolic link to
# the inputs. The input of that name must stay. fanotify holds the rank. CONTROL=1 makes the link before the failure. Needs root.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
