#!/bin/bash
# A job writes through a link to a second file system, and is killed during a publication. The user moves the launch
# directory to another file system. The next command must run, with or without the rest of that epoch. CONTROL=1 omits the move.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=moved
# Outside the launch directory, paths in /tmp are not staged.
scratch_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
mount -t tmpfs tmpfs "$scratch_directory" || exit 2
trap 'cd /; umount --lazy "$scratch_directory"; rm -rf "$scratch_directory" "$work_directory"' EXIT
mkdir "$work_directory/launch" "$scratch_directory/restarts"
cd "$work_directory/launch" || exit 2
ln -s "$scratch_directory/restarts" RESTART
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" \
    'echo 1 > RESTART/restart-1; echo 1 >> blocker; echo 2 > RESTART/restart-2'
[ -n "${CONTROL:-}" ] || { mv "$work_directory/launch" "$scratch_directory"; cd "$scratch_directory/launch"; }
actual=$(timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'cat RESTART/restart-1 || exit 2' 2> ../log < /dev/null)|| true
grep '^respare: error' ../log || true
check_value "$actual" 1
[ "$failure_count" = 0 ]
