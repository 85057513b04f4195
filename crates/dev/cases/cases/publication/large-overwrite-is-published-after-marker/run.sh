#!/bin/bash
# The program overwrites 5 MiB of an open file, creates a marker, and writes that file again. A reader that sees the marker
# must find the first write. CONTROL=1 overwrites 1 MiB.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
length=5M; [ -z "${CONTROL:-}" ] || length=1M
echo header > blocker
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never -- "$model" "head -c $length /dev/zero > field; echo > created
    yes | dd of=field bs=$length count=1 iflag=fullblock conv=notrunc; echo > ready; echo line >> blocker; echo end >> field"
wait_for_held_publication
variant=field
check_value "$(echo read[y]) $(head -c 1 field 2> /dev/null)" "ready y"
release_publication
wait "$launcher_pid" || exit 2
[ "$failure_count" = 0 ]
