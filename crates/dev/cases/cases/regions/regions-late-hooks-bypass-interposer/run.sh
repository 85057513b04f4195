#!/bin/bash
# Under regions, the hooks of a plugin that is loaded after respare_init must not bypass the definition to which the loader
# has bound its MPI call: a PMPI library, or a serial stub with RTLD_DEEPBIND. CONTROL=1 uses the default snapshot mode.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
