#!/bin/bash
# --spare-command has failed four times, so that its next delay exceeds the job's wait for a node. The scheduler then works again,
# and the job loses a worker that only a new node can replace. CONTROL=1 has no failed command.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
