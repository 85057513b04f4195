#!/bin/bash
# Under regions, a message of a plugin that registers itself crosses a checkpoint, which must end the job.
# CONTROL=1 calls dlsym after the dlopen.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
