#!/bin/bash
# A program without the API cannot see the stop flag. `respare stop` must fail, and the job must warn about a request of its own, as at
# the stop margin. Neither applies to a program with the API, even before its first call, or to a stop signal.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
