#!/bin/bash
# The program and then another process raise a counter under flock, in one epoch. Its file does not exist before. It must end
# at 2, or the job must fail. With CONTROL=1 it exists, with the value 0.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory"/{launch,flags}
cd "$work_directory/launch" || exit 2
touch counter.lock
[ -z "${CONTROL:-}" ] || echo 0 > counter
increment='flock counter.lock sh -c "echo \$((\$(cat counter 2> /dev/null || echo 0) + 1)) > counter"'
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s --unprotected-directory "$work_directory/flags" -- "$model" \
    "$increment; touch ../flags/raised" 'test -e ../flags/end'
wait_until test -e ../flags/raised
eval "$increment"
touch ../flags/end
variant=counter
! wait "$launcher_pid" || check_value "$(cat counter)" 2
[ "$failure_count" = 0 ]
