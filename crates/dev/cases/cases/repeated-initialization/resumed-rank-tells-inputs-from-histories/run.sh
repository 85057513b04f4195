#!/bin/bash
# With regions, a resumed rank must read its first inputs, its published histories, and what its wrapper has just written.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall || exit 2
mkdir "$work_directory/input"
echo 5 | tee "$work_directory"/input/{process_id,updated,removed,renamed,history} > /dev/null
compare_wrapper files 'echo $$ >> process_id; "$MODEL" && rm process_id' --ranks 1 \
    --input-directory "$work_directory/input" --job-option=--snapshot=regions
exit $((failure_count > 0))
