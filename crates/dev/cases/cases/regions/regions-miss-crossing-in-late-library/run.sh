#!/bin/bash
# Under regions, the messages of a library that is loaded after respare_init are counted, also if it brings MPI with it:
# one that crosses a checkpoint ends the job, and others do not. The library can still be unloaded.
# The executable of the variant mpich-pg is linked with -pg.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
