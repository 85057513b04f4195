#!/bin/bash
# With regions, the wrapper copies a template and appends a path that is valid for this launch only. The rank reads
# the result after respare_restore. CONTROL=1 copies with cat, which unlike cp does not stat its target first.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_c -Wall || exit 2
mkdir "$work_directory/input"
echo offset_path= > "$work_directory/input/template"
echo 100 > "$work_directory/input/offset"
if is_control; then copy_command='cat template >'; else copy_command='cp template'; fi
output=$(compare_wrapper configuration "$copy_command"' "configuration.$RANK"
    rm -rf "$SCRATCH_DIRECTORY/rank$RANK".*
    directory=$(mktemp -d "$SCRATCH_DIRECTORY/rank$RANK.XXXXXX"); cp offset "$directory"
    echo "$directory/offset" >> "configuration.$RANK"
    "$MODEL" && rm -r "configuration.$RANK" "$directory"' \
    --input-directory "$work_directory/input" --job-option=--snapshot=regions --kill-steps 60)
echo "$output"
case $output in *": RIGHT "*) exit 0 ;; *"SILENTLY WRONG"*) exit 1 ;; *) exit 2 ;; esac
