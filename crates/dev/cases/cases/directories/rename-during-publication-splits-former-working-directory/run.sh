#!/bin/bash
# The program has written in a directory and has left it. The user renames it between the next checkpoint and its publication.
# That epoch's file must appear in the renamed directory. CONTROL=1 renames it after the job.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir -p "$work_directory/launch/experiment"
cd "$work_directory/launch" || exit 2
echo header > blocker
hold_publication blocker
start_job --ranks 1 --checkpoint-interval 500ms --failure-timeout 20s -- "$model" \
    'echo line >> blocker; cd experiment; echo first > result' 'test -e end'
wait_for_held_publication
[ -n "${CONTROL:-}" ] || mv experiment experiment.1
release_publication
touch end
wait "$launcher_pid" || exit 2
[ -z "${CONTROL:-}" ] || mv experiment experiment.1
variant=result
check_value "$(echo experiment*/result)" experiment.1/result
[ "$failure_count" = 0 ]
