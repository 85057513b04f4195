#!/bin/bash
# The wrapper names the program's output with $$, and afterwards writes the checksums of all outputs, found by a glob.
# They must verify after the job. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified || exit 2
# The names differ between any two runs, so only the summary of the comparison counts.
output=$(compare_wrapper manifest '"$MODEL" "result$RANK.$$" && md5sum "result$RANK".* > "manifest$RANK"' \
    --kill-steps 60 --control-without-kills)
if is_control; then kill_count=0; else kill_count=1; fi
[[ $output == *" status=0 kill_count=$kill_count "* ]] || { echo "$output"; exit 2; }
(cd "$work_directory/manifest/plain" && md5sum --quiet --check manifest0 manifest1) || exit 2
cd "$work_directory/manifest/protected" || exit 2
md5sum --check manifest0 manifest1 || { echo "the manifest does not match the published files:" result*; exit 1; }
