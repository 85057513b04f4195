#!/bin/bash
# A program that loads a Fortran plugin again after dlclose must run as under mpiexec.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
