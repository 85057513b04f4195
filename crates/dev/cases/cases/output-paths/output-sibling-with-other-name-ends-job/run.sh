#!/bin/bash
# The program writes index.txt in the directory of a path of respare_get_output_path. Both files must be published, as
# under mpiexec. CONTROL=1 names the second file PATH.idx.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
