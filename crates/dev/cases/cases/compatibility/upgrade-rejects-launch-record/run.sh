#!/bin/bash
# A job of the previous release (64bc346) writes its restarts through a link to a second file system, and is killed during a
# publication. The next command of this build must complete that epoch. Without OLD_BUILD_DIRECTORY, this build runs that
# job, and its launch record loses the fields that 64bc346 does not write. CONTROL=1 runs both jobs with this build.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=second-file-system
# Outside the launch directory, paths in /tmp are not staged.
scratch_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
mount -t tmpfs tmpfs "$scratch_directory" || exit 2
trap 'umount --lazy "$scratch_directory"; rm -rf "$scratch_directory" "$work_directory"' EXIT
old_respare=${OLD_BUILD_DIRECTORY:-$build_directory}/respare; [ -z "${CONTROL:-}" ] || old_respare=$respare

mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
ln -s "$scratch_directory" RESTART
respare=$old_respare kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" \
    'echo 1 > RESTART/restart-1; echo 1 >> blocker; echo 2 > RESTART/restart-2; echo 2 > pointer'
if [ -z "${CONTROL:-}${OLD_BUILD_DIRECTORY:-}" ]; then
    # An empty list of unprotected directories has 1 byte, and a umask below 0200 has 2.
    truncate --size=-3 .respare/*/.respare/staging-*/launch
    rm .respare/*/.respare/staging-*/state-root
fi
actual=$(timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'cat pointer RESTART/restart-2 || exit 2' 2> ../log < /dev/null | xargs)
grep '^respare: error' ../log || true
check_value "$actual" '2 2'
[ "$failure_count" = 0 ]
