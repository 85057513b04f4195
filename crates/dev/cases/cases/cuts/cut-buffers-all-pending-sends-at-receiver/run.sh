#!/bin/bash
# A cut must not copy the data of all blocked senders into the memory of the one rank that gathers a restart.
# CONTROL=1 makes each sender wait for a request from rank 0, so that only one send is pending.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
