#!/bin/bash
# The program overwrites the restarts b, a and b in place, and sets the pointer after the first two. Restart a has two files. A reader
# must find them equal while the pointer names a. CONTROL=1 overwrites 100 KiB instead of 5 MiB.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
length=5M; [ -z "${CONTROL:-}" ] || length=100K
for name in a.0 a.1 b; do yes old | head -c $length > $name; done
echo a > pointer
echo header > blocker
hold_publication blocker
options="bs=$length count=1 iflag=fullblock conv=notrunc"
start_job --ranks 1 --checkpoint-interval never -- "$model" "yes 1 | dd of=b $options; echo b > pointer
    yes 2 | dd of=a.0 $options; echo line >> blocker; yes 2 | dd of=a.1 $options; echo a > pointer; exec 3<> b; yes 3 | dd $options >&3"
wait_for_held_publication
variant=restart
state=consistent; [ "$(cat pointer)" = b ] || cmp -s a.0 a.1 || state=mixed
check_value "$state" consistent
release_publication
wait "$launcher_pid" || exit 2
[ "$failure_count" = 0 ]
