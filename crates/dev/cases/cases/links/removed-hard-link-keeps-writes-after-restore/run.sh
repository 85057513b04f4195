#!/bin/bash
# A rank removes one of two hard links and keeps writing through its descriptor, across epochs and two kills. The other
# link must get each write once. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
for directory in "$work_directory"/run/{plain,protected}; do
    mkdir -p "$directory"
    echo old > "$directory/restart"
    ln "$directory/restart" "$directory/latest"
done
python3 "$common_directory/compare_runs.py" "$build_directory" "$work_directory/run" --control-without-kills --command "$model"
