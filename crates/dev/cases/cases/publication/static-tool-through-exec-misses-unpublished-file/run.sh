#!/bin/bash
# A wrapper ends with `exec` of a static tool that reads the program's result. The tool must see it, or the job must stop.
# CONTROL=1 runs the tool as a child.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,tools}
cc -O1 -static "$case_directory/print_file.c" -o "$work_directory/tools/print_file"
cd "$work_directory/launch" || exit 2
echo old > result
wrapper='"$@"; exec ../tools/print_file result' variant=exec status=0
[ -z "${CONTROL:-}" ] || wrapper='"$@"; ../tools/print_file result; true'
timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never --unprotected-directory "$work_directory/tools" -- \
    bash -c "$wrapper" wrapper "$model" 'echo new > result' > ../stdout 2> ../stderr < /dev/null || status=$?
if [ "$status" = 2 ] && grep -q static ../stderr; then echo "RIGHT: the job has stopped"; exit 0; fi
check_value "$status $(cat ../stdout)" '0 new'
[ "$failure_count" = 0 ]
