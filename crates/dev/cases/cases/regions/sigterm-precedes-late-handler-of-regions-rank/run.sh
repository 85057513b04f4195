#!/bin/bash
# A program with regions installs its SIGTERM handler 25 s after each start. One worker is drained after that, and the job gets
# SIGTERM once it computes again. The program must stop in order. CONTROL=1 drains no worker.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
OMPI_MCA_mpi_yield_when_idle=1 python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
