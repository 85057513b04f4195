#!/bin/bash
# The user compresses a closed log between a checkpoint and its publication, and the program then rotates that log. The job must
# continue, and the parts must hold each line once. CONTROL=1 only appends instead.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch" "$work_directory/flags"
cd "$work_directory/launch" || exit 2
echo 1 | tee log > blocker
rotation='mv log log.1'; [ -z "${CONTROL:-}" ] || rotation=true
hold_publication blocker
start_job --ranks 1 --checkpoint-interval 700ms --failure-timeout 20s --unprotected-directory "$work_directory/flags" -- "$model" \
    'echo line >> blocker; echo 2 >> log' 'test -e ../flags/compressed' "echo 3 >> log; $rotation; echo 4 >> log; touch ../flags/rotated"
wait_for_held_publication
gzip log
touch ../flags/compressed
wait_until test -e ../flags/rotated
release_publication
job_status=0
wait "$launcher_pid" || { job_status=$?; tail -n 1 ../stderr; }
variant="status and lines"
check_value "$job_status: $(zcat -f log* | sort | xargs)" "0: 1 2 3 4"
[ "$failure_count" = 0 ]
