#!/bin/bash
# respare is killed while it waits for the end of its stdin. Its RAM directory must go.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
