#!/bin/bash
# A job is killed while it publishes an epoch with a new restart, and the user removes a status file that this epoch rewrites.
# The next job must continue from the new restart. CONTROL=1 removes nothing.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo 100 | tee status > restart
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" 'echo line >> blocker; echo 150 | tee status > restart'
[ -n "${CONTROL:-}" ] || rm status
variant=restart
check_value "$(timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'cat restart' < /dev/null 2> ../stderr)" 150
[ "$failure_count" = 0 ]
