#!/bin/bash
# The user keeps a result in /dev/shm or in the cache directory, and the program overwrites it. After `respare verify`, it
# must have its content. CONTROL=1 keeps it in $TMPDIR.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
ram_directory=$(mktemp -d /dev/shm/results.XXXXXX)
# A cache directory below /tmp would count as temporary.
XDG_CACHE_HOME=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'rm -rf "$work_directory" "$ram_directory" "$XDG_CACHE_HOME"' EXIT
export XDG_CACHE_HOME TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/launch"
cd "$work_directory/launch" || exit 2
paths=("$ram_directory/table" "$XDG_CACHE_HOME/table"); [ -z "${CONTROL:-}" ] || paths=("$TMPDIR/table")
echo 'earlier result' | tee "${paths[@]}" > /dev/null
# Status 1 means that this short program has ended before a restore. The files are restored all the same.
timeout -s KILL 100 "$respare" verify --method kill --restores 1 -- "$model" "echo new | tee ${paths[*]}" < /dev/null &> ../report ||
    [ $? = 1 ] || { echo "INVALID CASE: $(tail -n 3 ../report)"; exit 2; }
for variant in "${paths[@]}"; do check_value "$(cat "$variant")" 'earlier result'; done
[ "$failure_count" = 0 ]
