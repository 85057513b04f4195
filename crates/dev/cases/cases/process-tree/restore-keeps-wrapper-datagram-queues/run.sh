#!/bin/bash
# A wrapper has queues of UDP and Unix datagrams at two restores. It must read them in order, with their lengths, and get a
# warning for a changed source address. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
