#!/bin/bash
# A repeated wrapper script gets its first answers from listings, large files, outside paths and new names.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
OUTSIDE_DIRECTORY=$(mktemp -d -p "$build_directory")
export OUTSIDE_DIRECTORY
for rank in 0 1; do
    mkdir -p "$work_directory/inputs/$rank/old/nested"
    cd "$work_directory/inputs/$rank"
    touch restart.1 restart.2
    seq 400000 > large
    echo nested > old/nested/file
    ln -s restart.1 link
done
options=(--input-directory "$work_directory/inputs" --kill-steps "30,80")
compare_wrapper listing 'set -e; cd $RANK; listing=$(ls); rm restart.1
    $MODEL 160 restart.3; echo "$listing" > listing; ls > final_listing' "${options[@]}"
compare_wrapper large_file 'set -e; cd $RANK; sum=$(cksum < large); $MODEL 160 large; echo "$sum" > sum' "${options[@]}"
compare_wrapper renamed_directory 'set -e; cd $RANK; mv old backup; mkdir old; text=$(cat backup/nested/file)
    $MODEL 160 old/result; echo "$text" > text; find backup old | sort > tree' "${options[@]}"
compare_wrapper removed_directory 'set -e; cd $RANK; count=$(find old | wc -l); rm -r old
    $MODEL 160 result; echo $count > count; ls > final_listing' "${options[@]}"
compare_wrapper passed_name 'set -e; cd $RANK; $MODEL 160 partial.$$; mv partial.$$ result' "${options[@]}"
compare_wrapper outside_paths 'set -e; directory=$OUTSIDE_DIRECTORY/$RANK; before=$(ls $directory; cat $directory/counter)
    [ ! -e $directory/restart ]; $MODEL 160 $directory/{counter,restart}; echo "$before" > before.$RANK' "${options[@]}" \
    --reset-command 'cd "$OUTSIDE_DIRECTORY" && rm -rf 0 1 && mkdir 0 1 && echo 5 | tee 0/counter > 1/counter'
rm -r "$OUTSIDE_DIRECTORY"
exit $((failure_count > 0))
