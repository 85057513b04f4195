#!/bin/bash
# With regions, a rank behind a wrapper script exits, or is killed, while it writes its restart files. The job must end with the
# rank's status, or roll back. CONTROL=1 has no wrapper.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
