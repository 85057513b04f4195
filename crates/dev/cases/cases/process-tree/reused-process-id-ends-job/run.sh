#!/bin/bash
# A rank has run commands that have exited. The kernel later gives their process ids to a thread of another rank, or to
# another job. The job must continue. CONTROL=1 reuses no process id.
. "$(dirname "$0")/../../common/common.sh"
unshare --pid --fork --kill-child --mount-proc bash -c 'python3 "$@"; exit $?' init \
    "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
