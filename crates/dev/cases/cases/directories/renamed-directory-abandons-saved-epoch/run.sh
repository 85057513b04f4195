#!/bin/bash
# A job writes its restarts to an absolute path, and is killed during the publication of a saved epoch. The user renames
# the launch directory, which changes no path of those restarts. The next command must publish the rest of that epoch.
# CONTROL=1 omits the rename.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=renamed
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'rm -rf "$work_directory" "$root_directory"' EXIT
export RESTARTS=$root_directory/restarts
mkdir "$root_directory/launch" "$RESTARTS"
cd "$root_directory/launch" || exit 2
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" \
    'for step in 1 2 3; do echo $step > $RESTARTS/restart-$step; echo $step > pointer; echo $step >> blocker; done'
[ -n "${CONTROL:-}" ] || mv "$root_directory/launch" "$root_directory/renamed"
cd -P . || exit 2
actual=$(timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'cat pointer; ls $RESTARTS' 2> ../log < /dev/null | xargs)
check_value "$actual" '3 restart-1 restart-2 restart-3'
[ "$failure_count" = 0 ]
