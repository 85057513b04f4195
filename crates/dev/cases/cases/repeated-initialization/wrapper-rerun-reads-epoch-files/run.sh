#!/bin/bash
# A repeated wrapper script reads the files of the restored epoch, not those of its first run. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/result_writer.c"
mkdir "$work_directory/inputs"
for rank in 0 1; do
    echo 1990 > "$work_directory/inputs/year.$rank"
    echo forcing | gzip > "$work_directory/inputs/forcing.$rank.gz"
done
options=(--input-directory "$work_directory/inputs" --kill-steps 60 --control-without-kills --accept-refusal)
compare_wrapper counter 'set -e; year=$(cat year.$RANK); echo $((year + 1)) > year.$RANK
    $MODEL; mv result.$RANK result.$RANK.$year' "${options[@]}"
compare_wrapper gunzip 'set -e; gunzip forcing.$RANK.gz; $MODEL' "${options[@]}"
exit $((failure_count > 0))
