#!/bin/bash
# No fault. With --share-unwritten-pages, a rank that is a child subreaper adopts its holder, and must still get forced cuts.
# CONTROL=1 clears that flag.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
