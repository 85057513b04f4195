#!/bin/bash
# One rank renames a name of a hard link while another opens the second name, which must always exist.
# CONTROL=1 omits the chmod that redirects those opens.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
