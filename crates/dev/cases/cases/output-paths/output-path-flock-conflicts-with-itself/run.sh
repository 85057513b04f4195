#!/bin/bash
# The program calls flock on the file at a path from respare_get_output_path. CONTROL=1 omits that call.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs flock --separate-output --timeout 30 --kill-steps '' --command "$model"
exit $((failure_count > 0))
