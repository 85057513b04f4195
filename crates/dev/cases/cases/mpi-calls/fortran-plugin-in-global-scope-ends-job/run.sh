#!/bin/bash
# A Fortran plugin that the program finds through RTLD_DEFAULT calls MPI_Op_create first. CONTROL=1 uses the plugin's handle.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
