#!/bin/bash
# A file from respare_get_output_path is absent from its directory until the next epoch.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 writes the same files by relative path.
method=output-path; [ -z "${CONTROL:-}" ] || method=relative-path
compare_runs rename-directory --kill-steps '' --command "$model" rename $method
compare_runs list-directory --kill-steps '' --command "$model" list $method
exit $((failure_count > 0))
