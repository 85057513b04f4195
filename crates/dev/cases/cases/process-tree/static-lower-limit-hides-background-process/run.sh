#!/bin/bash
# Like static-unlimit-hides-background-process, with a command that lowers RLIMIT_LOCKS. With CONTROL=1 it leaves the limit alone.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source_directory=$case_directory/../static-unlimit-hides-background-process
cc -static -DLOWERS_LIMIT -o "$work_directory/command" "$source_directory/command.c"
python3 "$source_directory/case.py" "$build_directory" "$work_directory" "$source_directory" "$include_directory"
