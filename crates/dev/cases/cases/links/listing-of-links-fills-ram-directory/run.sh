#!/bin/bash
# A wrapper lists a directory of 18,000 symbolic links, and /dev/shm has 64 MiB, as in a Docker container. No node fails.
# CONTROL=1 lists regular files. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
unshare --mount python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
