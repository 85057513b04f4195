#!/bin/bash
# With regions, a wrapper has no image, since the program inherits a pipe from it. Its background loop prints a line after the
# first step, and a node dies. The line must appear once. With CONTROL=1 the program inherits no pipe.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
