#!/bin/bash
# A job is killed before it publishes a symbolic link, which the user then sets. `touch` stands for a file server whose clock
# is behind that of the job directory. The next command must keep the user's link. CONTROL=1 has one clock.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" 'echo line >> blocker; ln -sfn job latest'
wait_for_clock_tick
ln -s user latest
[ -n "${CONTROL:-}" ] || touch -h -d '-5 minutes' latest
variant="link"
check_value "$(timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'readlink latest' < /dev/null 2> ../stderr)" user
[ "$failure_count" = 0 ]
