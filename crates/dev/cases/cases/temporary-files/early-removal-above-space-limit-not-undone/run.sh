#!/bin/bash
# A wrapper removes a temporary file that is larger than an eighth of the free space, and a node dies before the first epoch. The
# wrapper must find that file again, with images and with regions. CONTROL=1 uses a small file. Needs root.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
unshare --mount python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
