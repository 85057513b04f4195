#!/bin/bash
# With regions, a wrapper's process prints while the program writes its restart files: a monitor in the background, or a
# filter that forwards the program's earlier lines. Only the writer's own lines may be discarded. CONTROL=1 has no such process.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
