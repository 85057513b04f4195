#!/bin/bash
# One slow step must not end a job in which an eager message crosses respare_checkpoint, and has the envelope of a
# completed MPI_Ssend. CONTROL=1 has no slow step.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
