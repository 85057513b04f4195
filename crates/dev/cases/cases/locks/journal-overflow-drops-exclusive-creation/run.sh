#!/bin/bash
# The program creates a lock file with O_EXCL in an epoch with over 65,536 changes. Another process creates it too, between
# the seal and the publication. The job must stop before its later changes. CONTROL=1 makes only 100 other changes.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
file_count=$([ -n "${CONTROL:-}" ] && echo 50 || echo 34000) variant=lock-file status=0
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo header > blocker
start_job --ranks 1 --checkpoint-interval never --failure-timeout 10s -- "$model" \
    "echo line >> blocker; mkdir tiles; for index in \$(seq $file_count); do echo > tiles/\$index; done; set -C; : > lock; echo job > later" \
    'touch ../written' 'test -e ../release'
until [ -e ../written ]; do kill -0 "$launcher_pid" || exit 2; sleep 0.1; done
hold_publication blocker
touch ../release
wait_for_held_publication
(set -C; : > lock) || { echo "INVALID CASE: lock was published before blocker"; exit 2; }
release_publication
wait "$launcher_pid" || status=$?
check_value "$status $(echo l*)" '1 lock'
[ "$failure_count" = 0 ]
