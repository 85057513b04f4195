#!/bin/bash
# Idle ranks have passed a gather that rank 0 has not reached, and then make 100 gathers with one derived datatype among
# themselves. Epochs must still be saved. CONTROL=1 uses a predefined datatype for those gathers.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
