#!/bin/bash
# The program creates the link "latest" beside a path from respare_get_output_path, with that path's last component as its
# target. A refusal passes. CONTROL=1 uses the output's name as the target.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall || exit 2
compare_in_place link --kill-steps '' --accept-refusal --job-option=--snapshot=regions --command "$model" "${CONTROL:-0}"
exit $((failure_count > 0))
