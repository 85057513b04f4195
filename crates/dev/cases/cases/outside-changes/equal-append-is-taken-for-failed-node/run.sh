#!/bin/bash
# A job is killed just before it appends a line, and another process then appends the same line. The next command must publish
# the job's line too, or report the conflict. CONTROL=1 appends another line.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" 'echo done >> blocker'
if [ -n "${CONTROL:-}" ]; then echo fail; else echo "done"; fi >> blocker
timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" true < /dev/null 2> ../stderr || exit 2
[ "$(wc -l < blocker)" = 3 ] || grep -q blocker ../stderr || { echo "ONE LINE IS LOST: got $(xargs < blocker)"; exit 1; }
