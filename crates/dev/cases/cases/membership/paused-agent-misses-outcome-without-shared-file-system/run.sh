#!/bin/bash
# Without a shared file system, an agent is paused until all others have exited. It must exit with the job's status too.
# CONTROL=1 resumes it before the job ends.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
