#!/bin/bash
# K16: `respare verify` passes a wrongly restored result whose label has a resource word or that follows a timing table.
# With --method step it changes a file outside the launch directory. CONTROL=1 uses a neutral label, and --method kill.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
