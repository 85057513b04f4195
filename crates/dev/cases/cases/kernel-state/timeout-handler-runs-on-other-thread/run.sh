#!/bin/bash
# A rank with a second thread polls for a file with stat until an alarm's handler jumps out. The handler must run on the
# main thread, as under mpiexec. CONTROL=1 waits in pause instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
