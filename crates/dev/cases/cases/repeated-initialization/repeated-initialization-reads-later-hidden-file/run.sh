#!/bin/bash
# With regions, the initialization reads the length of a hidden private file of 2 MiB outside the launch directory, which a
# step extends. A restore must read the first version. With CONTROL=1 the file is not hidden.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
