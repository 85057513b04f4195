#!/bin/bash
# Phases in which the busy ranks only poll must not end the guards of a correct program, and with them its epochs.
# CONTROL=1 lets the idle rank wait in MPI_Allreduce, whose guard is never released.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
