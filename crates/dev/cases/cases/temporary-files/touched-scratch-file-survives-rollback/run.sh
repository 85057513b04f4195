#!/bin/bash
# The program writes a scratch file once. The user touches it, as against a cleaner of /tmp, and a node is killed. The
# repeated wrapper must see the scratch directory of its first run. CONTROL=1 touches nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
