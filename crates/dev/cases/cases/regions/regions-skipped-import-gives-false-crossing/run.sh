#!/bin/bash
# Under regions, a local plugin precedes librespare and links a profiling library of MPI_Waitall and a solver whose messages are
# balanced. The job must succeed. CONTROL=1 links no profiling library.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
