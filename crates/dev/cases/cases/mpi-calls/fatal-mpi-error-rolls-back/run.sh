#!/bin/bash
# A fatal error inside MPI that does not repeat causes a rollback. One that repeats ends the job with the status of
# mpiexec, and with the program's output. The program's own abort or exit causes no rollback, unless it follows
# such an error. An invalid argument causes none either.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
