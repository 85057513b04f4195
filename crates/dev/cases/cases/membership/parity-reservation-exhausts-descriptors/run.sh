#!/bin/bash
# Parity nodes and spares reserve one memfd per restart file, run out of descriptors and leave a job without any fault.
# CONTROL=1 writes the same bytes in 10 files.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
