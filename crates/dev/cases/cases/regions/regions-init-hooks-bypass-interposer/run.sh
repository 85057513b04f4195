#!/bin/bash
# Under regions, respare_init must not redirect the MPI calls of a plugin that is already loaded past the definition to which
# the loader has bound them: a PMPI library, or a serial stub with RTLD_DEEPBIND. CONTROL=1 loads it after respare_init.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
