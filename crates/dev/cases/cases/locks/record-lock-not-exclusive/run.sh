#!/bin/bash
# Another process holds a POSIX record lock on a file. fcntl(F_SETLK) and lockf(F_TLOCK) of a rank that has opened it
# for writing must fail. CONTROL=1 opens it read-only and requests a read lock.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
