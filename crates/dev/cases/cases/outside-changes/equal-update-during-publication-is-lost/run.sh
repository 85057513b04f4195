#!/bin/bash
# The program raises a counter under flock, and another process does so between the next checkpoint and its publication. It must
# end at 7, or the job must fail. With CONTROL=1 the other process comes after the job.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
touch counter.lock
echo 5 > counter
echo header > blocker
increment='flock counter.lock sh -c "echo \$((\$(cat counter) + 1)) > counter"'
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" "echo line >> blocker; $increment"
wait_for_held_publication
[ -n "${CONTROL:-}" ] || eval "$increment"
release_publication
wait "$launcher_pid" || exit 0
[ -z "${CONTROL:-}" ] || eval "$increment"
variant=counter
check_value "$(cat counter)" 7
[ "$failure_count" = 0 ]
