#!/bin/bash
# Worker 0 pauses until the job's end while it extends or rewrites a file that has hard links inside and outside the
# launch directory. All names must have the whole content. CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
