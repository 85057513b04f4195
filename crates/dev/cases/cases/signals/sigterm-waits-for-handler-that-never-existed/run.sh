#!/bin/bash
# A program with regions and no SIGTERM handler writes a file after a take-over, after the loss of its only worker, or after
# the crash of that worker's rank. `respare run` then gets SIGTERM. The job must end within Slurm's default KillWait of 30 s,
# and publish the file. CONTROL=1 omits those three events.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
OMPI_MCA_mpi_yield_when_idle=1 python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
