#!/bin/bash
# With regions, a rank reads its history after respare_restore. The initialization has opened that file for
# writing before, unless CONTROL=1.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall
options=(--job-option=--snapshot=regions --kill-steps 60)
if is_control; then
    compare_wrapper control 'exec "$MODEL"' "${options[@]}"
else
    compare_wrapper program 'exec "$MODEL" probe' "${options[@]}"
    compare_wrapper wrapper 'touch "history.$RANK"; exec "$MODEL"' "${options[@]}"
fi
exit $((failure_count > 0))
