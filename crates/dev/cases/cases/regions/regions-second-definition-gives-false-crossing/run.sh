#!/bin/bash
# Under regions, a lazily bound plugin exchanges balanced messages, and an unrelated local library defines serial stubs
# of some MPI functions. The job must succeed. CONTROL=1 does not load the stubs.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
