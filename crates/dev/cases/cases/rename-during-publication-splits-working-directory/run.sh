#!/bin/bash
# The user renames the program's working directory between a checkpoint and its publication. That epoch's file must appear in
# the renamed directory. CONTROL=1 renames it after the job.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir -p "$work_directory/launch/experiment"
cd "$work_directory/launch" || exit 2
echo header > blocker
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" \
    'echo line >> blocker; cd experiment; echo first > result'
wait_for_held_publication
[ -n "${CONTROL:-}" ] || mv experiment experiment.1
release_publication
wait "$launcher_pid" || exit 2
[ -z "${CONTROL:-}" ] || mv experiment experiment.1
variant=result
check_value "$(echo experiment*/result)" experiment.1/result
[ "$failure_count" = 0 ]
