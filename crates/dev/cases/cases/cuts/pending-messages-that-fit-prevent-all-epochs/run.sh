#!/bin/bash
# Four ranks always have one message of 16 MiB pending for rank 0. With them, its state fits the node memory.
# CONTROL=1 receives each message in the step in which it is sent.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
