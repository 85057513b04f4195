#!/bin/bash
# K3: a job that runs as a non-root user updates a group-writable file of another user. An edit of equal length is lost.
# The script must run as root, and runs the job as user 65534. CONTROL=1 gives the file to that user.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
