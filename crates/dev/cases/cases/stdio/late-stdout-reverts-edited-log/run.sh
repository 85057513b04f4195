#!/bin/bash
# Two successive jobs are killed, the second while it publishes an epoch with stdout. The user then replaces a word in the log
# with `sed -i`, which keeps its length. The next job must keep that edit. CONTROL=1 lets the first job succeed.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=replaced-log
mkdir "$work_directory/$variant"
cd "$work_directory/$variant" || exit 2
options=(--ranks 1 --checkpoint-interval 200ms --output-directory ../output --continue)
start_job "${options[@]}" -- "$model" 'echo header > blocker; echo token=1234' "test -n '${CONTROL:-}'"
wait_until grep -q '^token' ../stderr
if [ -n "${CONTROL:-}" ]; then wait "$launcher_pid"; else kill_job; fi
wait_until has_no_agent

hold_publication ../output/blocker
start_job "${options[@]}" --unprotected-directory "$work_directory" -- "$model" 'echo first' \
    "grep -qs ^first $work_directory/stderr || exit 1" 'echo second; echo line >> blocker' false
kill_held_publication
sed -i s/token=1234/token=XXXX/ ../output/stdout/rank-0.log
check_job 'cat blocker' 'header line'
check_value "$(head -n 1 ../output/stdout/rank-0.log)" token=XXXX
[ "$failure_count" = 0 ]
