#!/bin/bash
# Under regions, a plugin that registers itself exchanges balanced messages, and only rank 0 calls dlsym, on libm.
# CONTROL=1 omits that call.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
