#!/bin/bash
# A wrapper stores names from $$ before and after the program. All must exist after a job with a restore.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
# The names differ between any two runs, so only the summary of the comparison counts.
output=$(compare_wrapper names 'set -e; mkdir $RANK; cd $RANK; mkdir directory.$$; ln -s both.$$ early_link
    echo "writing early.$$"; $MODEL 160 directory.$$/result both.$$ early.$$ printed.$$
    md5sum directory.$$/result both.* > manifest; echo "wrote $RANK/printed.$$"' --kill-steps 30,80)
[[ $output == *" status=0 kill_count=2 "* ]] || { echo "$output"; exit 2; }
for rank in 0 1; do
    cd "$work_directory/names/protected/$rank" || exit 2
    ls -l
    md5sum --check manifest && [ "$(wc -l < early_link)" = 160 ] || exit 1
    # No entry has a second name.
    [ "$(find . -mindepth 1 -maxdepth 1 | wc -l)" = 6 ] || exit 1
done
