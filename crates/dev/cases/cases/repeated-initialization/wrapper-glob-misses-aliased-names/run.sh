#!/bin/bash
# A wrapper script finds the files that it has named with its process id by a pattern. CONTROL=1 uses the rank instead.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
prefix='id=$$'
if is_control; then prefix='id=$RANK'; fi
prefix+='; echo a > "part.$id.a"; echo b > "part.$id.b"'
compare_wrapper variable "$prefix"'; settings=$(cat "part.$id".*); rm -f "part.$id".*; "$MODEL" .
    echo "$settings" > "settings.$RANK"' --kill-steps 60
compare_wrapper errexit "$prefix"'; set -e; cat "part.$id".* > "input.$RANK"; rm "part.$id".*; "$MODEL" .' --kill-steps 60
exit $((failure_count > 0))
