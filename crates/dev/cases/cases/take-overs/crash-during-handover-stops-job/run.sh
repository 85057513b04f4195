#!/bin/bash
# With --parity 1, the loss of one node while a drained node's shard moves to the spare stops the job.
# CONTROL=1 loses that node after the drain has completed. VARIANTS=SIGKILL crashes it, which is a race.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
